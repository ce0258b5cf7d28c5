# A pooler in transaction mode was accepted

**Found by** the independent test of the ledger.

**How it showed.** Receipts came through PgBouncer among errors, and one backend could run another's prepared statement.

**Cause.** Nothing checked that a connection kept its session.

**Fix.** Each message fails in any session but its own. A second connection at the start makes such a pooler show itself at once. [Proof after the write](../proof-after-the-write.md) has the cost, and the options that were set aside.

**Test.** The case `pooler-in-transaction-mode-is-accepted`.
