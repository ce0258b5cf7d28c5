# A fleet that starts again without a balancer, and with new backends, has no majority

Status: fixed

**Since the redesign.** No node counts the fleet any more. With [the stated quorum](../quorum.md), backends have no votes. What follows describes the design before it.

It is what remains of [an earlier bug](stale-count-doubles.md). One balancer of two started again, with three new backends in place of the old three. It refused to rotate the key.

**Cause.** The smaller side of a cut [sees the same when it grows](both-sides-grow.md). `homing forget-absent` says that the old nodes are gone.

**Proof.** The balancers stopped before the backends, so the one that returns has seen no goodbye. Take a second run in which the other balancer and the old backends run on beyond a cut, as four nodes of five.
This balancer has the same disk and gets the same packets in both. In the second, verdicts would end living sessions and rotations would drop their keys. Stop the backends first, so that the balancers see them go.

**Test.** `faults/run new-backends-get-no-majority` shows it.
