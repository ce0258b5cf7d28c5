# An interrupted move could not be finished

**Found by** the independent test of the operator's tools.

**How it showed.** `create` and `recover` both refused the right database.

**Cause.** The ledger's worker repeated its last refusal, though another ledger was expected by then.

**Fix.** A refusal is remembered with the ID that was expected. A move that resumes empties the database first. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `interrupted-move-can-never-be-finished`.
