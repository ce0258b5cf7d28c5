# A balancer that can receive from the fleet but not send to it stays ready

Status: fixed

The independent test of the fleet found it. For 40 s `/ready` gave 200 with `homing_workers_heard` at 0, and none of six phones was served.

**Cause.** Workers whose heartbeats go unanswered send empty signs of life. `hear_tunnel` (`homing-fleet/src/balancer/hearing.rs`) counts those as
hearing someone before it checks whether the worker is deaf to it.

**Fix.** [Readiness asks for a way to a worker](two-balancers-cut-off.md), and a worker that is deaf to the balancer is none. It stands aside within 5 s.

**Test.** `a_balancer_that_can_receive_and_not_send_stands_aside`, and `faults/run mute-balancer-stays-ready`.
