# A second `recover` gave a receipt to an old orphan

**Found by** the independent test of the fixes to moves and restores.

**How it showed.** A refused photo replaced a lost one.

**Cause.** Objects that were copied in after the first run looked newer than the ledger.

**Fix.** Times are believed only if the ledger has given a receipt since its last recovery.

**Test.** The case `second-recover-gives-a-receipt-to-an-old-orphan`.
