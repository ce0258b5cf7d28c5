# A repeated deletion erased a photo that was sent again

**Found by** the independent test of the fixes to moves and restores.

**How it showed.** The bucket had no copy after a restore's last step.

**Cause.** The new write mended the old row, whose time the deletion selected.

**Fix.** A newer write gets its own time, and a deletion spares later writes. In a store with the times of its copying, the two receipts still cannot be told apart.

**Test.** The case `repeated-deletion-erases-a-resent-photo`.
