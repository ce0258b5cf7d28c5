# The store's commands could lose a photo, allow a second receipt, or bring back a forgotten one

Status: partly fixed

An independent test of the manual's procedures found these, on PostgreSQL and MinIO, before any release had the ledger.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| After a move to a copy that kept its name and times, a backend with the old endpoint gave a receipt whose photo the new store lacked. | `create` took a new endpoint for another way to the same bucket. | It labels the store anew through that endpoint. | `moved-bucket-leaves-the-old-one-in-use` |
| `recover` was killed just after it had made a ledger. `create` then opened that with no receipts, and a rival got one. | `create` told a recovery from a migration by the epoch, which had not yet risen. | A ledger that is not open is rebuilt whenever the store has photos under `v2/`. | `create-follows-a-recovery-that-was-cut-short` |
| `verify` beside `delete --forget` recorded 385 of a folder's 600 photos again, with no bytes, which blocked their deliveries. | It trusted a listing that was older than its reading of the ledger. | It reads the photo after the ledger. `delete` removes a key before its link. | `verify_does_not_bring_back_photos_that_are_forgotten_after_it_has_listed_them` |
| One driver filled a folder of 16 MiB with 4,072 photos of one byte. | The quota counted only bytes. | Each photo counts for 4 KiB more. That driver now stops at 2,047 photos, and 51% of the disk. | `a_driver_over_its_quota_stores_nothing_more_and_still_gets_its_receipts` |

**Still open.** The previous release's `photos create`, or its `up` in a new folder, replaces a migrated bucket's label, and its backends then give a second receipt for a delivery that the ledger has.
That code cannot be changed, so the manual says to withdraw its key. `verify` names the rival. A folder is safe, since that release cannot write there. No case shows this, because CI lacks that binary.
