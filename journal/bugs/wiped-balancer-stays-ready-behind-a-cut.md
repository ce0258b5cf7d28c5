# A balancer that restarted with an empty disk behind a cut stayed ready

Status: fixed

It was a known issue. The balancer dropped the packets of the larger side's backends.

**Cause.** It believes a later epoch in a phone's ID only if it knows the ID's worker, and with an empty disk it knew none beyond the cut.

**Fix.** It also believes an ID whose incarnation the workers beside it [have told it of](../whom-a-new-balancer-judges.md) (`homing-fleet/src/balancer/partition.rs`).

**Test.** `faults/run wiped-balancer-misses-the-partition-signal`, and `a_balancer_cut_off_with_a_backend_stands_aside_again_after_a_restart`.
