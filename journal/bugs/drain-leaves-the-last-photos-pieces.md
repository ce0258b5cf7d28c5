# A draining backend left its last photo's pieces

**Found by** the case `drain-cuts-off-a-photo-that-advances`, once on a busy machine. Pieces are promised to go at their item's outcome.

**Cause.** They are deleted in the background, and the backend stopped 0.2 s after the receipt. Only a later sweep would have taken them.

**Fix.** A stop waits for those deletions, for up to 3 s. Deleting before the answer would have let a slow store hold up receipts.

**Test.** The case of this name, which slows the deletions.
