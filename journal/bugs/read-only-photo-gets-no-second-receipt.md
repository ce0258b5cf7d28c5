# A stored photo on a read-only mount got no second receipt

Status: fixed

The independent test of the store's fixes found it. A driver's directory was a read-only mount, or a photo was a link into one. The phone sent that photo again and had no answer, while other photos got receipts.

**Cause.** Since [a repeat renews its photo's time](since-misses-a-late-receipt.md), a folder left a renewal only if it lacked the permission to set that time. Any other failure refused the photo.

**Fix.** Whenever the time cannot be set, the folder leaves a renewal. A failure to open or sync the photo still withholds the receipt.

**Cost.** Such a photo leaves one empty file under `v1/renewals/`.

**Test.** The fault case `read-only-photo-gets-no-second-receipt`.
