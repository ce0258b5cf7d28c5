# `import` and `recover` put a grown file in a sound photo's place

**Found by** the independent test of the fixes to moves and restores, which brought it.

**How it showed.** `recover` had rebuilt a receipt from the whole photo. The damaged folder's file was filled up to a block with zeros. `import` gave that file the receipt, and the true photo was then refused.
A first fix left out zeros, and a file that had grown by any other bytes was still taken.

**Cause.** [A longer file corrected a rebuilt receipt](import-sets-aside-what-recover-got-damaged.md), on no evidence. With no digest in either ledger, a whole photo beside a grown copy reads just as half a photo does beside the whole.

**Fix.** Only a ledger's digest corrects a receipt. Otherwise both copies are kept, the delivery is `undecided`, and the operator removes the wrong one, as for any other such delivery.
The announced key keeps its bytes and is not barred, so it can get the receipt back. A file that has gained only zeros is still set aside as a conflict.

**What was set aside.** Undoing the earlier fix serves half a photo as whole. A key has no bits to spare for a size. `Supplant` bars the old key as erased, so a repeated `import` would have deleted a candidate.

**Cost.** If a backup was cut short and the ledger is PostgreSQL's, the operator must choose, where the commands used to guess rightly.

**Tests.** The case of this name, `import-takes-a-grown-copy`, `recover-takes-a-grown-copy` and `import-leaves-the-receipt-with-half-a-photo`.

**An independent reading.** The changed `recover-keeps-the-digest-of-half-a-photo` is as strict as before: it keeps both of its checks, and adds two. What it gives up is the guess, which no release promised.
`import-leaves-the-receipt-with-half-a-photo` passed before this fix too, and fails once `import` raises no doubt. The fix brought two bugs, about [a repeated import](repeated-import-undoes-the-operators-choice.md) and [a deletion by age](deletion-by-age-leaves-an-undecided-copy.md).
