# `import` skipped a shared folder's named items

**Found by** the independent test of the operator's tools.

**How it showed.** It reported success, and a signature stayed missing.

**Cause.** With no SQLite ledger it read only `v1/photos/`.

**Fix.** It always reads `v2/photos/` too. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `import-skips-a-shared-folders-items`.
