# `delete` left a crashed backend's copy

**Found by** the independent test of the operator's tools.

**How it showed.** `recover` later served the erased photo.

**Cause.** It deleted only what the row named.

**Fix.** It bars and deletes every write of the item. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** The case `delete-leaves-a-crashed-backends-copy`.
