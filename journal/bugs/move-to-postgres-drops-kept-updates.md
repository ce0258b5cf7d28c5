# A move into PostgreSQL dropped kept updates

**Found by** the independent test of the operator's tools.

**How it showed.** An update that was answered `kept` never reached its phone.

**Cause.** The move copied only receipts and revocations.

**Fix.** It seals its source, and copies every table of one list. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `move-to-postgres-drops-kept-updates`.
