# A restore by one mark goes unseen

**Found by** the independent test of proof after the write.

**How it showed.** A ledger lost a receipt and one mark, and the backend lost its disk. The item then got a receipt for another body.

**Cause.** A mark is written before the ledger names it. So a store that is one mark ahead is also what a crash or a lost race leaves.

**Fix.** None yet. Closing the ledger for one mark would close it after an ordinary crash. Marks after small items would shorten the gap from 30 s to about a second, and not end it. That was not tried.

**Test.** The case `restore-by-one-mark-goes-unseen`.
