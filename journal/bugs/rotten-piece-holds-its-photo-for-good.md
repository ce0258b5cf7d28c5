# One unreadable piece keeps a slow photo from its receipt, though the phone has the whole photo and the store takes writes

**Found by** the independent test of the ledger.

**Kind:** crash or hang. **It takes** several faults.

The promise, in docs/courier.md: "The phone then resumes it on any backend... A fault costs only what followed the last piece." That page also expects an item to go on when the store has "lost its pieces". crates/homing-store/src/drafts.rs:6 says that "a lost or wrong piece costs time, and nothing else".

Steps: an app queues a photo on a link of 1 Mbit/s, and is killed after four pieces. One block of the first piece is zeroed on MinIO's disk. The app starts again on a fast link.

Expected: the backend answers 0x16, and the phone sends the photo from its start. Got: no receipt in 60 s, and 8 refusals. The phone resumes from the same draft each time. By the code that lasts until the draft expires, 7 days after its last piece.

It showed in 4 of 4 runs. The control, where the piece is deleted, had its receipt at once in all 4.

Cause: `join` (drafts.rs:91 and 95) passes on a piece's read error. MinIO checks its data, so it answers 503 `SlowDownRead` for ever and never gives wrong bytes. An I/O error keeps the draft (upload.rs:279), and reaches the phone as "the store failed", so the phone keeps its mark.

By the code, the same holds when the stored copy that serves as a piece is unreadable (drafts.rs:61), and for `EIO` in a folder.

**Fix.** A piece counts as lost [by the same test as a stored photo](repeat-cannot-mend-a-rotten-photo.md), and the phone then sends the item from its start.

**Test.** The case `rotten-piece-holds-its-photo-for-good`.
