# An item of low priority passes queued photos

The independent test of the phone found it. A `Low` item was stored between `High` photos of 8 MB.

**Cause.** The folder ordered the items on disk, and the protocol ordered those in memory. Neither saw the other's.

**Fix.** The protocol holds every item's place, and asks the folder for each body when its turn is near.

**Not chosen.** [One order for items](../one-order-for-items.md) has the options.

**Cost.** A few hundred bytes of memory for each queued item. `upload` now waits for the queued items ahead of it.

**Test.** `faults/run low-priority-item-passes-queued-photos`.
