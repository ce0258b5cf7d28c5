# The simulator held a handover to P8 while no balancer was running

Status: fixed

The simulator showed it at dense seed 902034093. The only balancer was down for 8 s, and a phone that made many moves meanwhile had no ID for the last ones. One of those was counted as late.

**Cause.** The check was wrong. P8 is absolute only for a handover that meets no failed node, and with every balancer dead no handover can avoid one.
The check learnt of a failed balancer only from a packet that reached the fleet, and this handover sent none. The session lived and went on once the balancer was back, as P3 and P9 demand.

**Fix.** A handover counts as interrupted if its session's last packet found no balancer, and every balancer is still dead when it begins (`homing-sim/src/check/session.rs`).

**Test.** `p8_binds_a_phone_that_sends_nothing_unless_no_balancer_runs_when_it_moves` also shows that P8 still binds if any balancer runs.
