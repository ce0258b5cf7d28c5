# After every balancer had drained, one at a new address ended living sessions beyond a cut

Status: fixed

The work on [restarting balancers](wiped-balancer-forgets-restarting-seeds.md) found it, and the independent test of that fix showed it to be a regression, even with two nodes against four.
The only balancer drained, and started again beyond a cut. A new one that did not list it condemned the other side's backends.

**Cause.** The new one never learns the old one's address, so it seemed to hear every balancer. The workers' count names the drained ones, but a balancer at a new address ignored unknown names once it heard a worker.
Separately, the count took such a balancer for one that had been killed, since it compared only their numbers.

**Fix.** A successor that has once heard a majority, with the drained ones counted against it, treats them like any that may be restarting. One that has not presumes them gone, so that it can rotate keys and judge the workers that it hears.
It then marks its count, and every node that gets the count forgets [the incarnations that earlier balancers heard](../whom-a-new-balancer-judges.md). So no stranger gets a verdict on silence, even after a restart (`homing-fleet/src/balancer/footing.rs`).
A balancer that a count does not name adds to that count.

**Tried.** Waiting for every such name. A fleet whose balancers came back at new addresses, with fewer of its backends, then [gave no verdict, with no fault at all](new-balancer-addresses-never-whole.md).

**Test.** `faults/run successor-misses-a-drained-balancer`, and the four tests of successors in `homing-fleet/tests/fleet/strangers.rs`.

**Cost.** If the successor has no majority, the stock phones of backends that were lost before it started get no close until `homing forget-absent` is run.
A small fleet that loses a backend in the successor's first 12 s [waits as after any drain](drain-blocks-verdicts-in-a-small-fleet.md).
