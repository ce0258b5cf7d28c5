# A backup revived a photo that was forgotten in the bucket

**Found by** the independent test of the fixes to moves and restores.

**How it showed.** `read` served it.

**Cause.** The backup had it under another key, and only a folder barred its content.

**Fix.** Forgetting always bars the content.

**Test.** The case `backup-revives-a-photo-forgotten-in-the-bucket`.
