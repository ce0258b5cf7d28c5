# On a MinIO labelled for claims, a stray read overwrote a photo whose delivery ID ends in `__XLDIR__`

Status: fixed

The independent test of [the fix for stray reads](stray-read-overwrites-a-photo.md) found it. The delivery's claims were deleted, and one read of its photo reached an empty bucket.
A second photo replaced the first and got a receipt, in ten runs of ten.

**Cause.** MinIO lists such a photo as a directory without that ending, so the list showed the bookend and no photo.

**Fix.** The first list [asks for one key](odd-key-stops-a-drivers-photos.md), with the photo's key as its prefix. MinIO answers that by looking the prefix up as an object, and shows the photo under its shortened name.
A writer takes that name for the photo.

**What is left.** The fix rests on that answer of MinIO's. Its longer lists with the same prefix leave the photo out, so a release without the lookup would bring the bug back.

**Test.** `a_photo_that_minio_lists_as_a_directory_is_not_absent`.
