# A standby without fsync was accepted

**Found by** the independent test of the ledger.

**How it showed.** `homing check` passed, and a photo got its receipt.

**Cause.** Only the primary was asked.

**Fix.** Every listed host is asked, each second. [Proof after the write](../proof-after-the-write.md) has the cost, and the options that were set aside.

**Test.** The cases `standby-without-fsync-is-accepted` and `standby-turns-fsync-off-under-a-running-backend`.
