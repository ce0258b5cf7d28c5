# On a bucket that keeps versions, each receipt was slower than the last

Status: fixed

The independent test of the store's fixes found it. On MinIO, eight phones went from 62 receipts a second to 25 within 2,800 photos.

**Cause.** Each photo was [copied next to one anchor](address-alternates-between-stores.md), listed there and deleted. The bucket kept a marker for each deletion, and every later listing walked them all.

**Fix.** Every 32nd photo begins a new directory.
The listing that removes old steps grew in the same way, and now begins where the last one ended.
The same script now gives 53, 72, 74 and 82 receipts a second.

**Cost.** A batch that spans two directories needs anchors and a listing in each.

**Test.** `faults/run versioned-bucket-slows-with-every-photo`.
