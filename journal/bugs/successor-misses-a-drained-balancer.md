# After every balancer has drained, one at a new address can end living sessions beyond a cut

Status: open

The work on [restarting balancers](wiped-balancer-forgets-restarting-seeds.md) found it. The only balancer drains, and starts again beyond a cut. A new one that does not list it condemns the other side's backend.

**Cause.** The new one never learns the old one's address, so it seems to hear every balancer. The workers' count names the drained ones, but a balancer at a new address
heeds unknown names only while it hears no worker (`homing-fleet/src/balancer/footing.rs`, dense seed 902020513).

**Tried.** Waiting for every such name. A fleet whose balancers drained and came back at new addresses, with fewer of its backends, tells its new balancers just the same. It then
[gave no verdict, with no fault at all](new-balancer-addresses-never-whole.md).

Listing every balancer in `fleet.balancers` avoids it.

**Test.** `faults/run successor-misses-a-drained-balancer` shows it.

**It is a regression.** The independent test of that fix showed it with two nodes against four too, in three runs of three, where release 0.2 ended no session in five.
It suggests that such a successor judge only the workers that it has heard, unless it hears a majority. That has not been tried.
