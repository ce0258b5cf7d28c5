# A drained balancer keeps a small fleet from giving verdicts

Status: open

The independent test of the fleet's second fixes found three ways to it, on real processes, with two balancers and two backends. Release 0.2 has none of them. A lost backend's stock phones get
no close, and no living session ends.

1. A backend vanishes 3 s after a balancer has drained and been switched off. The drained one may be restarting beyond a cut, so the other does not judge. It is written off only after 12 s
   of judging (`Peers::tick`), so that lasts ten minutes. `homing status` exits with 0 meanwhile.
2. The fleet drains, and starts again without one balancer, whose port is closed. The other counts one balancer and the backends' files count two, so `whole` never holds (`footing.rs`). The key does not rotate either.
3. Four backends vanish and are replaced in turn, and then a balancer drains. Their votes take the majority, and the drain takes `whole`.

**Not tried.** For 2, count the drained balancers whose ports are closed. For 1 and 3, retire a drained balancer after 12 s whether or not this one judges. That must not bring back
`restart-forgets-a-drained-balancer`, which ends living sessions. The test `drained_balancers_have_no_vote_after_the_others_restart` waits out the window of 1, and should stop doing so.

**Tests.** `faults/run loss-soon-after-a-drain restart-without-a-drained-balancer`. No case shows 3.
