# A fleet that is stopped and started with half of its nodes or fewer gives no verdict on silence

Status: fixed

**Since the redesign.** No node counts the fleet any more. With [the stated quorum](../quorum.md), a smaller fleet needs only a lower setting. What follows describes the design before it.

The independent review of [the fleet's remembered size](../size-of-the-fleet.md) found it. Release 0.2 did not have it. Ten nodes drained, and four started again.
The key did not rotate, and a lost machine's phones were never reset. It also shows if the last balancer restarts within seconds of a scale-down.

**Cause.** Only a balancer that knows the fleet can lower its remembered size, and four nodes of ten never come to know it.

**No rule can mend it alone.** Take two runs in which ten nodes drain. In one, four start again. In the other all ten do, with a cut between those four and the rest. Then a backend of the four
falls silent: in the first run it is lost, and in the second its link has moved to the larger side, which serves its phones. The four have the same disks and get the same packets in both runs.
P2 wants a reset in the first, and P3 forbids one in the second. Release 0.2 sent it, and so [ended living sessions](newcomer-counts-new-backends.md).

**Tried.** Judging only the workers that the balancer has heard itself [ended living sessions](cut-shifts.md), and was undone.

**Fix.** Only the operator knows which run it is, and `homing forget-absent` now says so to a running fleet. Before, every node had to stop and lose its state file. The refusal to rotate names the command.

**Test.** `a_fleet_that_starts_again_small_judges_on_an_operators_word`, and `faults/run scaled-down-fleet-takes-the-operators-word`. `faults/run scaled-down-fleet-never-judges` shows the wait without it.
