# An import that mended one photo revived forgotten ones

**Found by** the independent test of the operator's tools.

**How it showed.** `read` served an erased photo.

**Cause.** `import` took a fresh key before it asked the ledger.

**Fix.** It keeps the key, so the bar applies. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** The case `mending-import-revives-forgotten-photos`.
