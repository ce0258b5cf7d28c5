# A repeat deleted a sound photo's key while the bucket throttled reads

**Found by** the independent test of the fix for damage.

A bucket answered `SlowDown` for one driver's prefix, and served the label. A repeat then mended the photo, so the key in its first event led nowhere. No bytes were lost. a895c637 does not have it.

Cause: [any object that failed twice](repeat-cannot-mend-a-rotten-photo.md) while the label could be read was taken for lost.

**Fix.** `SlowDown` and 429 say nothing of an object, so the phone tries again. The status 503 alone cannot decide, since MinIO gives it for a damaged object. Any other passing error that spares the label still causes a needless mend.

**Test.** The case of this name, against an imitation of S3.
