# A second `recover` dated the ledger too late

**Found by** the independent test of the operator's tools.

**How it showed.** A lost revocation was not repeated.

**Cause.** It counted the rows that the first had rebuilt.

**Fix.** It counts only receipts that came with their headers. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** The case `second-recover-dates-the-ledger-too-late`.
