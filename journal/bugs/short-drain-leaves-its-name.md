# After a balancer's drain of under a second, its successor at a new address rotated no key

Status: fixed

The independent test of the fleet's latest fixes found it, in six runs of six. The only balancer stopped within a second, most backends drained, and a balancer started at a new address.
It refused a rotation and asked for `homing forget-absent`. No session ended. Release 0.2 does not have this bug, which was what remained of [an earlier one](new-balancer-addresses-never-whole.md).

**Cause.** A worker took a lower count only two heartbeats after the last one that bore its own out, so the drained balancer stayed in it. The heartbeat that announced the drain also carried the count of the tick before.

**Fix.** A balancer counts again when it begins to drain and when it stops, and tells the workers each time. They drop the drained names at once if that count accounts for every name in theirs (`homing-fleet/src/roll.rs`).

**Test.** `a_short_drain_leaves_no_name_for_a_successor_to_await`.
