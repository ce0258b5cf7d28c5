# A repeat in a wrong bucket hid a stored photo

**Found by** the independent test of logins.

**How it showed.** An older receipt came to name a key that only the wrong bucket had.

**Cause.** The repeat took that bucket's missing key for a lost photo, and mended the row.

**Fix.** The repeat's write is proved first, and a read that does not find the same photo counts only after one more proof. [Proof after the write](../proof-after-the-write.md) has the cost, and the options that were set aside.

**Test.** The case `repeat-in-a-wrong-bucket-hides-a-stored-photo`.
