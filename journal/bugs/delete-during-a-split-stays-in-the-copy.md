# A deletion during a split stays undone in the copy

Status: partly fixed

**Found by** [a reading of the narrowed promises](../narrowed-promises.md).

**How it showed.** `delete` ran between the copying of a ledger and the split. The new part still listed the erased item, and nothing said that it lacked a commit.

**Cause.** Marks record how many commits each later part has, but only once it is a part. So a copy could lack any commit of a process that had ended.

**Fix.** The script records that count for the new parts as it narrows the first. A copy that has fewer is closed as restored, and `recover` tells the operator to repeat the deletions. That also catches any standby that lagged.

**What is left.** The count is in the first part, so the script cannot raise it when it splits a later one, as in going from two parts to four. Nor does it notice a deletion that was pointed at the copy.

**Test.** `delete-during-a-split-stays-in-the-copy`.
