# After a restore of both store and ledger, the manual's steps still erase a photo that was sent again

**Found by** the independent test of the later fixes to the store and to updates.

**Kind:** lost data. **It takes** a restore, as the manual gives it.

The promise, P10: a photo with a receipt survives until it is erased, and `recover` gives every stored photo its receipt.

Steps: the ledger is backed up. A photo is forgotten, and sent again with the same bytes. The files are backed up. Both are restored. `recover` is run for step 3 and for step 4, and then the deletion is repeated as in step 5.

Expected: the photo stays. Got: no byte is left, and `recover` exits with 0. In the control the second photo has other bytes. With only one `recover` before step 5 it survives. a895c637 has it too.

Cause: in a copy `since_s` is `u64::MAX`, so `rebuild` keeps the old row. Its `verify` mends that row, with the old time, and the next one clears the resent write as a spare. The deletion then selects the row.

**Fix.** A later write of the row's bytes gets its own receipt in a copy too, with [the time in its key](../time-in-a-key.md). Only a write of other bytes needs a store that is no copy.

**Test.** The case of this name.
