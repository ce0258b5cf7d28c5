# A restore by one mark goes unseen

**Found by** the independent test of proof after the write.

**How it showed.** A ledger lost a receipt and one mark, and the backend lost its disk. The item then got a receipt for another body.

**Cause.** A mark is written before the ledger names it. So a store that is one mark ahead is also what a crash or a lost race leaves.

**Fix.** A mark's writer first tells the ledger that it begins, so a crash and a restore now differ. Marks follow small items too, and count the commits of a split ledger's later parts. A file counts those of a folder's own ledger. See [the rule](../proof-after-the-write.md#silence-is-no-proof).

**Cost.** One more commit for each mark.

**Tests.** The cases `restore-by-one-mark-goes-unseen`, `restore-of-a-folders-ledger-goes-unseen` and `restore-of-a-later-part-goes-unseen`. `restore-before-any-mark-goes-unseen` is an expected failure, which shows [what is left](../proof-after-the-write.md#what-no-backend-can-tell).
