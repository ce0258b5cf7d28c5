# After a balancer's drain of under a second, its successor at a new address rotates no key

Status: open

The independent test of the fleet's latest fixes found it, in six runs of six. The only balancer stops within a second, most backends drain, and a balancer starts at a new address.
It refuses a rotation and asks for `homing forget-absent`. No session ends. Release 0.2 does not have this bug, which is what remains of [an earlier one](new-balancer-addresses-never-whole.md).

**Cause.** By reading, a worker takes a lower count only two heartbeats after the last one that bore its own out (`homing-fleet/src/roll.rs`), so the drained balancer stays in it.

**Not tried.** Let a name leave at once when its own balancer says that it is draining.

**No case shows it.**
