# The pieces of an interrupted upload stay after its item has a receipt, and the item is still listed as unfinished

**Found by** the independent test of the store.

**Kind:** broken promise. **It takes** an ordinary fault.

The promise, in docs/photo-store.md: "Pieces count against both quotas. They are deleted when the item gets its outcome, or after 7 days".

Steps: an app calls `upload_item` with 1.4 MB on a link of 1 Mbit/s. It is killed once 800 kB are saved. It starts again, uploads the same photo, and gets its receipt.

Expected: no pieces. Got: 30 s after the receipt, the bucket has 6 pieces, and `homing photos list --unfinished` gives 828 kB. By the code they stay for 7 days, and count against the quota meanwhile.

It showed in 2 of 2 runs. The control, with no kill, showed it in 0 of 2.

Cause: an upload that resumes nothing draws a new draft number (crates/homing-store/src/pieces.rs:34). An outcome ends only that draft (upload.rs:280, pieces.rs:104). The item's other drafts are not looked for, although the table `drafts` names the item.

The same may happen to a queued item whose phone never heard of its first piece, and to one that is cancelled offline. Neither was run.

**Fix.** An outcome ends every draft of that driver and item.

**Cost.** One more read of the ledger for each photo, which goes beside its claim.

**Test.** The case `pieces-outlive-their-items-receipt`.
