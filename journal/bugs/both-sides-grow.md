# Backends that are added to the smaller side of a cut give it a majority, and living sessions end

Status: fixed

The independent test of [the fleet's remembered size](../size-of-the-fleet.md) found it, on real processes. Release 0.2 has it too. In a fleet of 2 balancers and 3 backends, one of each was cut off.
Three backends were added to the larger side, and then two to the zone. Each side condemned the other, and at the heal all 16 sessions that had never used the zone ended.

**Cause.** A node that joins during a cut has a vote at once (`homing-fleet/src/balancer/footing.rs`), so 2 of 5 becomes 4 of 7.

**Fix.** A balancer keeps the size of the fleet as a majority last bore it out, and has no majority while half of that size is silent. A new size is borne out only by
heartbeats that come after the change, since the far side still counts as heard for 1.5 s into a cut. The remembered size says how many nodes are not yet borne out, so a restart changes nothing.

**Rejected.** A mark on each newcomer. Backends that are replaced while one balancer is silent would all lose their votes. Counting the silent needs no mark.

**Test.** `no_number_of_newcomers_gives_the_small_side_of_a_cut_a_majority` draws the cut, the newcomers and restarts. `faults/run both-sides-grow` shows it on real processes.

**Cost.** Adding nodes [seldom revives](replaced-half.md) a fleet that has lost half. That takes `homing forget-absent`. A newcomer counts up to a second later. Balancers of release 0.2 keep the old rule.
