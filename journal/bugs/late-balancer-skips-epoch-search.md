# After every disk is lost, a balancer that starts a moment late never looks for the epoch

Status: fixed

The independent test of the fleet found it. It started 2 s after the others, stayed at epoch 0, and dropped four old phones' packets for 25 s with no
reset.

**Cause.** A starting balancer gives up its searches if any worker has a session (`homing-fleet/src/balancer/lost_epoch.rs`). A session that began
after the loss proves nothing.

**Fix.** Every balancer searches for its first 200 s, whatever it hears. That is safe now that [a find need not move the epoch](junk-uses-up-the-epoch-search.md).

**Test.** `a_balancer_that_starts_after_new_sessions_began_finds_the_epoch`, and `faults/run late-balancer-skips-epoch-search`.
