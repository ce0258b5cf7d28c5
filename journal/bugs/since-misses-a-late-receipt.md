# `photos list --since` missed a photo whose receipt came late

Status: fixed

The independent test of the operator's tools found it, in a folder and on MinIO. Photos were written just before the store failed, and got their receipts over ten minutes later, while the dispatcher was away.
It caught up as the manual says, and never learned of up to 5 of 20.

**Cause.** The event is made at the receipt, but a listing gave the time of the first write. A repeat only compared the bytes, except on Garage.

**Fix.** An upload that finds its photo stored renews the photo's time before the receipt. A folder sets the file's time, which needs no space.
A bucket that refuses to overwrite gets an empty object under `v1/renewals/`, and so does a folder whose photo the backend may only read. A listing gives the later time. An import renews nothing.

**What was set aside.** Renewing only old photos would compare the store's clock with a backend's. Copying the photo over itself would double it in a bucket that keeps versions.

**Cost.** A repeat takes one more sync or request, and may leave one empty object for good. `stored` in a listing is now the time of the last upload, as it was on Garage. A listing holds the renewals in memory.

**Test.** `a_photo_is_listed_with_the_time_of_its_last_receipt`.
