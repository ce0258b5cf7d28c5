# A restore went unseen by backends that had lost nothing of their own

**Found by** the ledger's design, which stated it as a limit.

**How it showed.** After a restore, a delivery got a second receipt from a backend with a new disk, or from one that had committed nothing since the backup.

**Cause.** Each backend checked only its own count of commits.

**Fix.** The store's marks are numbered, and a ledger that is behind them is closed. [Proof after the write](../proof-after-the-write.md) has the cost, and the options that were set aside.

**Test.** The cases `restore-goes-unseen-by-backends-with-new-disks` and `restore-goes-unseen-while-its-witness-is-down`.
