# `recover` hid what a lost ledger had held

**Found by** the independent test of the operator's tools.

**How it showed.** It said nothing of revocations, and a follower was told that it had caught up.

**Cause.** The advice came only with a last receipt, and nothing marked the gap.

**Fix.** It always gives advice, and the new ledger counts its first event as trimmed. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** The case `recover-from-an-empty-database-hides-its-losses`.
