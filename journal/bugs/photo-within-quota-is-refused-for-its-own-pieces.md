# A photo that fits the quota is refused again and again, because the pieces of its own interrupted upload are counted too

**Found by** the independent test of the store.

**Kind:** broken promise. **It takes** an ordinary fault.

The promise, in docs/photo-store.md: "A driver may store `courier.daily_quota_mib` in a day of UTC, and `courier.quota_mib` in all." That page also says that pieces count against the quotas, so the refusal can be read as allowed. But one photo is charged twice here, which crates/homing-store/src/upload.rs:325 means to prevent.

Steps: set `courier.quota_mib=2`. A driver with nothing stored calls `upload_item` with 1.4 MB at 1 Mbit/s. The app is killed once 800 kB are saved, starts again, and uploads the same photo.

Expected: a receipt after 12 s. Got: none in 45 s. The backend refuses the photo three times with "the photo would take the driver over its quota". No item is stored, and 828 kB are in the photo's own pieces. By the code this lasts until they expire, after 7 days.

It showed in 2 of 2 runs. The control, with no kill, showed it in 0 of 2.

Cause: after `OverQuota`, upload.rs:326 ends only the present upload's draft. The earlier one has another random number (pieces.rs:34), and stays charged. `pieces_outlive_their_items_receipt` has the same cause.

The daily quota is charged by the same code, but was not run.

**Fix.** A refusal for quota [ends all of the item's drafts](pieces-outlive-their-items-receipt.md), and the claim is then made again.

**Test.** The case `photo-within-quota-is-refused-for-its-own-pieces`.
