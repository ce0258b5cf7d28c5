# Receipts skipped a newly named standby

**Found by** the independent test of the ledger.

**How it showed.** A failover to the synchronous standby lost 20 of 20 receipts.

**Cause.** The session's copy of the setting was trusted, but commits wait only once the checkpointer has read it.

**Fix.** A commit must be seen to wait, at each connection and after each reload. [Proof after the write](../proof-after-the-write.md) has the cost, and the options that were set aside.

**Test.** The cases `receipts-skip-a-newly-named-standby` and `standby-is-named-anew-between-two-commits`.
