# Balancers that returned at new addresses gave no verdict and rotated no key

Status: fixed

The independent review of the fleet's fixes found it. Release 0.2 did not have it. Every balancer and most backends drained, and new ones started at other addresses. Only `homing forget-absent` mended it.

**Cause.** A new balancer must [know every balancer in a recent count by name](wiped-side-takes-itself-for-new.md). A draining balancer left the others' counts but not its own, so the last count named one whose address no successor could learn.

**Fix.** A draining balancer leaves itself out of its count (`homing-fleet/src/balancer/footing.rs`).

Balancers that are killed stay in the count. If half of the fleet goes with them, [it looks like a cut](replaced-half.md), and the verdicts wait for `homing forget-absent`.

**Test.** `balancers_that_drain_are_not_awaited_by_successors_at_other_addresses`.
