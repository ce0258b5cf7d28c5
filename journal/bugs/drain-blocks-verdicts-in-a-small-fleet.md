# A drained balancer keeps a small fleet from giving verdicts

Status: fixed

**Since the redesign.** No node counts the fleet any more. With [the stated quorum](../quorum.md), a verdict needs only the balancers that the operator has stated. Our client needs none. What follows describes the design before it.

The independent test of the fleet's second fixes found three ways to it, on real processes, with two balancers and two backends. Release 0.2 has none of them. A lost backend's stock phones get
no close, and no living session ends.

1. A backend vanishes 3 s after a balancer has drained and been switched off. The drained one may be restarting beyond a cut, so the other does not judge. It is written off only after 12 s
   of judging (`Peers::tick`), so that lasts ten minutes. `homing status` exits with 0 meanwhile.
2. The fleet drains, and starts again without one balancer, whose port is closed. The other counts one balancer and the backends' files count two, so `whole` never holds (`footing.rs`). The key does not rotate either.
3. Four backends vanish and are replaced in turn, and then a balancer drains. Their votes take the majority, and the drain takes `whole`.

**Fix.** For 2, a count names its balancers, and one of those that is known to have stopped makes up the number. For 3, a drained balancer is also written off after 12 s in which every node that has not been given up is heard.
A cut that began as it started again would have silenced one.

**Way 1 cannot be fixed without ending living sessions.** Take two runs. In both, a balancer drains, its machine goes silent, and 3 s later so does a backend. In one they are off. In the other the balancer was rebooting,
and it serves that backend's phones beyond a cut that leaves two nodes on each side. The first balancer gets the same packets in both, for any length of time. The second run is `restart-forgets-a-drained-balancer`
with a backend on the near side. Writing the drained one off after 12 s whatever is heard only moves the wrong verdict to 24 s. So the verdict waits for `homing forget-absent`, or for ten minutes.
For the same reason, `drained_balancers_have_no_vote_after_the_others_restart` has to wait 12 s: its four drained balancers and the lost backend would be five nodes of eight.

**Rejected.** Having a balancer that returns from a drain take no traffic until it hears the others. If they had died meanwhile, nobody would be served.

**Tests.** `faults/run restart-without-a-drained-balancer` and `a_drain_after_many_losses_blocks_no_verdict`. `faults/run loss-soon-after-a-drain` shows way 1.

**Seen again.** Plain seed 980026332 is way 1 with three balancers. One drains, its machine goes silent, and the last backend is lost 9 s after the drain.
The verdict's 12 s begin only when that machine reports its closed port again, so the close comes 1 s late.
