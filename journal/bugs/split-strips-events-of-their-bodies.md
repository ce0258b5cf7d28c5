# A split stripped events of their bodies

**Found by** the independent test of the ledger.

**How it showed.** Moved drivers' events looked erased.

**Cause.** Headers and bodies were read from the event's own part.

**Fix.** They are read from the driver's part. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `split-strips-events-of-their-bodies`.
