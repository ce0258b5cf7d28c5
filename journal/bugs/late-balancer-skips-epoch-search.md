# After every disk is lost, a balancer that starts a moment late never looks for the epoch

Status: open

The independent test of the fleet found it. It started 2 s after the others, stayed at epoch 0, and dropped four old phones' packets for 25 s with no
reset.

**Cause.** A starting balancer gives up its searches if any worker has a session (`homing-fleet/src/balancer/lost_epoch.rs`). A session that began
after the loss proves nothing.

**A fix to try.** Let heartbeats say whether the epoch came from a disk or a find.

**Test.** `faults/run late-balancer-skips-epoch-search` shows it.
