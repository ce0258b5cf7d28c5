# A fleet that is stopped and started with half of its nodes or fewer gives no verdict on silence

Status: open

The independent review of [the fleet's remembered size](../size-of-the-fleet.md) found it. Release 0.2 did not have it. Ten nodes drained, and four started again.
The key did not rotate, and a lost machine's phones were never reset. It also shows if the last balancer restarts within seconds of a scale-down.

**Cause.** Only a balancer that knows the fleet can lower its remembered size, and four nodes of ten never come to know it.

**Why it stays.** Those four see exactly what [a zone that starts behind a cut](newcomer-counts-new-backends.md) sees, where a verdict ends living sessions.
Forgetting the size at a drain would therefore trade a stall for a wrong answer. The manual's remedy lacked a step, and has it: absent balancers must leave `fleet.balancers`.

**Tried.** Judging only the workers that the balancer has heard itself [ended living sessions](cut-shifts.md), and was undone.

**A fix to try.** Let the operator tell a running fleet that the absent nodes are gone.

**Test.** `faults/run scaled-down-fleet-never-judges` shows it.
