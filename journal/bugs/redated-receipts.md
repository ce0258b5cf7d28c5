# A resent photo can still be lost, or lose its key, in a restore

**Found by** the independent test of the fix for restores. a895c637 has both.

Each takes a photo that was forgotten and sent again, a ledger restored to before that, and a store whose backup [kept the first write](resent-photo-is-cleared-beside-its-first-write.md).

| Case | What happens | Cause |
|---|---|---|
| `second-recover-loses-a-resent-photo` | The new write is copied in after the first `recover`, as step 4 allows. The second clears it, and the repeated deletion erases the old one. That breaks P10. | The first `recover` gave another resent photo a later time. The second takes that for the ledger's last receipt, and ignores earlier writes. |
| `recover-clears-the-last-announced-key` | The key in the last event that a consumer got is deleted, and no event follows. That breaks E2. | The receipt keeps its first key, in case the second write was a dead repeat's. |

**Fix.** For the first, the ledger should record how far it went back, until its next receipt. For the second, `recover` could announce the item again, but a dead repeat would then give an item two events.

**Open.** Both cases are expected failures. Copy in all of the store before the first `recover`, and take an item's key from `homing photos list` if its event's is gone.
