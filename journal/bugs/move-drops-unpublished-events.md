# A move dropped unpublished events

**Found by** the independent test of the operator's tools.

**How it showed.** Four photos had receipts, and one had an event.

**Cause.** No move copied the events' tables.

**Fix.** `create` copies them, and `import` records each waiting event with its receipt. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `move-drops-unpublished-events`.
