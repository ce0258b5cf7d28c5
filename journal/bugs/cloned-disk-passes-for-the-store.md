# A cloned disk passed for the store

**Found by** the independent test of the ledger.

**How it showed.** A backend on an overlay of the folder gave receipts for photos that the fleet's store never got.

**Cause.** A clone keeps the label's inode and time.

**Fix.** The store must hold the ledger's latest mark, and a joining backend waits until one that serves has seen its write. [Proof after the write](../proof-after-the-write.md) has the cost, and the options that were set aside.

**Test.** The cases `cloned-disk-passes-for-the-store`, `snapshot-passes-once-the-fleet-is-down`, `clone-takes-a-running-backends-place` and `clone-with-its-own-ledger-serves-beside-the-store`.
