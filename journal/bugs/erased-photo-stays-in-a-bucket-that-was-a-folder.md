# An erased photo stayed in a bucket that had been a folder

**Found by** the independent test of the operator's tools.

**How it showed.** `verify` gave it its receipt back.

**Cause.** The copy had made an object of each link, which `delete` removed only in a folder.

**Fix.** It removes the plain name in any store. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** The case `erased-photo-stays-in-a-bucket-that-was-a-folder`.
