# A dead backend left a photo with no link

**Found by** a review of the known limits.

**How it showed.** `v1/photos/` lacked an announced photo.

**Cause.** Only the backend that committed a receipt made its link.

**Fix.** A backend links the last minute's receipts when it starts, and when another's lease ends. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** The case `dead-backend-leaves-a-photo-unlinked`.
