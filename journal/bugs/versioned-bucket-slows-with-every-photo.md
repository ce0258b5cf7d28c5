# On a bucket that keeps versions, each receipt was slower than the last

Status: fixed

The independent test of the store's fixes found it. On MinIO, eight phones went from 62 receipts a second to 25 within 2,800 photos.

**Cause.** Each photo was [copied next to one anchor](address-alternates-between-stores.md), listed there and deleted. The bucket kept a marker for each deletion, and every later listing walked them all.

**Fix.** Every 32nd photo makes a new anchor in a new directory, and the old one is deleted after its last use. No photo waits for another's anchor, so a lost request for one holds only its own photo.
The listing that removes old steps grew in the same way, and now begins where the last one ended.
The same script now gives 53, 72, 74 and 82 receipts a second.

**Cost.** One more copy and one more deletion for every 32 photos.

**Test.** `faults/run versioned-bucket-slows-with-every-photo`.
