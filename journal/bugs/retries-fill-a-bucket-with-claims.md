# Each retry at a nearly full bucket left a copy of the photo

Status: fixed

The independent test of [claims on every service](service-begins-to-overwrite.md) found it. A photo of 2 MB waited while the quota rose from 3 to 9 MB. Four claims took the room, and the photo was never stored.

**Cause.** Every ballot uploaded a new claim, and claims go only once the delivery has its photo.

**Fix.** A later ballot [votes for the claim that is there](../ballots-for-claims.md#votes), so a waiting photo takes its room once.

**What is left.** On a service that cannot refuse a create, a claim whose writer never heard it confirmed is not used again, since it may yet be undone. Each such write leaves a copy.

**What was set aside.** Deleting the earlier claims once a later one is chosen would still need room for two claims and the photo.

**Tests.** `faults/run retries-fill-a-bucket-with-claims`, and `a_photo_that_cannot_be_put_in_place_is_claimed_once_however_often_it_is_tried`.
