# A moved folder revived a forgotten photo

**Found by** the independent test of the operator's tools.

**How it showed.** `verify` recorded its link, and its replacement was refused.

**Cause.** Forgetting barred only the write's key.

**Fix.** It also bars the content, and `verify` and `recover` heed that. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** The case `moved-folder-revives-a-forgotten-photo`.
