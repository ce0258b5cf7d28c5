# After a rolling restart, `homing status` hid a lost balancer that was not listed

Status: fixed

The independent review of the fleet's fixes found it. The command exited with 0, while the lost balancer kept every vote from lapsing.

**Cause.** A balancer listed only the peers that had reported to its present process (`homing-fleet/src/balancer/hearing.rs`).

**Fix.** It also lists each balancer that may be running and that it has never heard, with an empty report. The command shows it as `missing`, and names `homing forget-absent`.

**Test.** `a_lost_balancer_is_listed_after_the_others_restart`.
