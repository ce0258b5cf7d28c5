# A balancer that can receive from the fleet but not send to it stays ready

Status: open

The independent test of the fleet found it. For 40 s `/ready` gave 200 with `homing_workers_heard` at 0, and none of six phones was served.

**Cause.** Workers whose heartbeats go unanswered send empty signs of life. `hear_tunnel` (`homing-fleet/src/balancer/hearing.rs`) counts those as
hearing someone before it checks whether the worker is deaf to it.

**A fix to try.** Count a sign of life for readiness only from a worker that hears this balancer.

**Test.** `faults/run mute-balancer-stays-ready` shows it.
