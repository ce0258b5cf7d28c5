# A split put a driver's events out of order

**Found by** the independent test of the ledger.

**How it showed.** The stream had 0, 5 to 9, and then 1 to 4.

**Cause.** Nothing ordered two parts' relays.

**Fix.** A new part waits until its drivers' earlier events are published. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `split-saves-a-drivers-events-out-of-order`.
