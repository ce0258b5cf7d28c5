# A balancer with an empty disk gave restarting balancers no vote, so the smaller side ended living sessions

Status: fixed

The independent review of the fleet's fixes found it. Release 0.2 did not have it. Two of three listed balancers drained and started again beyond a cut. The third lost its disk, and condemned a backend with two nodes of five.

**Cause.** [A listed balancer that the count leaves out has no vote](restart-undoes-forget-absent.md), and the count leaves out those that drain. Only balancers told each other of drains, and this one heard only a worker.

**Fix.** The count also names the balancers that have begun to drain and have not been seen to stay away (`homing-fleet/src/roll.rs`). A new balancer treats the ones that it knows as if it had seen them drain.
If the count names the balancer itself, it also counts those whose addresses it lost with its disk, as it would have with the disk. [One at a new address does not](successor-misses-a-drained-balancer.md).

**Rejected.** Passing on only their number. Successors at other addresses could then [never account for them](new-balancer-addresses-never-whole.md).

**Test.** `a_balancer_with_an_empty_disk_learns_of_restarting_seeds_from_the_workers` and `a_balancer_with_an_empty_disk_counts_a_restarting_one_whose_address_it_has_lost`.

**Cost.** Heartbeats grow by a byte, and by up to 19 during a drain.
