# The remedy that `check` named discarded a folder's ledger

**Found by** the independent test of the operator's tools.

**How it showed.** After `recover`, a small item and a revocation were gone.

**Cause.** The message named only `recover`, which ignored the folder's own ledger.

**Fix.** The message names `create`, and `recover` makes the same move first. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `checks-remedy-discards-a-folders-ledger`.
