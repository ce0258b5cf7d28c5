# A balancer on the smaller side of a cut condemned a backend that had moved to the larger side

Status: fixed

The independent test of [the fleet's remembered size](../size-of-the-fleet.md) found it, on real processes. Release 0.2 has it too. A zone of 4 nodes in 9 was cut off and restarted.
One backend's link then moved to the larger side, where it took new sessions. The zone's balancer condemned it, and those sessions ended at the heal.

**Cause.** A balancer with no majority judged the workers that it had heard itself, assuming that a larger side had given them up. That is false of a worker that started behind the cut.

**Fix.** That rule is gone, so a minority gives no verdict on silence.

**Test.** `a_small_zone_that_starts_behind_a_cut_condemns_no_worker_that_joins_the_larger_side`. `a_small_zone_that_starts_again_behind_a_cut_ends_no_session_of_the_rest` has the rest of the test of the removed rule.
See also [a shift with no restart](cut-shifts-without-restart.md).

**Cost.** [A fleet that starts again with few nodes](scaled-down-fleet-never-judges.md) does not find its own dead. A verdict that stays local and can be taken back might serve both.
