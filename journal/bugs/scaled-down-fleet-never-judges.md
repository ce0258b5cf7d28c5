# A fleet that was stopped and started with half of its nodes or fewer gave no verdict on silence

Status: partly fixed

The independent review of [the fleet's remembered size](../size-of-the-fleet.md) found it. Release 0.2 did not have it. Ten nodes drained, and four started again.
The key did not rotate, and a lost machine's phones were never reset. Deleting the state files did not help while a listed balancer was off.

**Cause.** Only a balancer that knows the fleet can lower its remembered size, and four nodes of ten never come to know it. They see exactly what
[a zone that starts behind a cut](newcomer-counts-new-backends.md) sees, so forgetting the size at a drain would trade a stall for a wrong answer.

**Fix.** Such a balancer judges the workers that it has heard itself, by a majority of the nodes that it has heard. If a larger side exists, it has given those
workers up already, or they would have word of it. Workers that are known only from phones' IDs are left alone. The manual's remedy also gained its missing
step: absent balancers must leave `fleet.balancers`.

**Cost.** If the cut then moves, so that a worker joins the larger side at the moment that it loses this one, both go on and the worker's sessions end at the heal.

**Test.** `a_fleet_that_starts_again_with_few_nodes_finds_its_own_dead_and_condemns_no_others`.

**What is left.** The key does not rotate, since that could outrun a larger side. `faults/run scaled-down-fleet-never-judges` shows it. There is also no verdict if the last
balancer restarts within seconds of a live scale-down, since its workers then have recent word of the larger fleet. A fix to try is to let the operator state the size.
