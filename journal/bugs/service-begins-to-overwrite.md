# A service that stopped keeping to create-if-absent got false receipts for five minutes

Status: fixed

It was left over from [the second pool](second-minio-pool-gives-two-receipts.md). With no outage, the service was tried again only every five minutes.

**Fix.** A backend writes a photo only within 2 s of seeing the service refuse an overwrite, and only if it has just read that the key is absent. So a photo that was stored before that read is never replaced.
A service that fails only under a race is still found by the trial, since a race is eight requests.

**Cost.** A busy backend makes one more request in 2 s, and each photo one more read. A repeat is no longer sent to the service.

**A race was left.** Two backends read that a key is absent, and one's write is held up on its way. The other stores its photo and gives a receipt.
The service then changes, and the held write lands. Its answer is the same as for a new key, and the first photo is gone before any backend can act.

That was taken for a proof that nothing could be done. It shows only that two different photos must never be sent to one key.

**Second fix.** [Ballots](../ballots-for-claims.md) choose the photo on every service. Where the label says create-if-absent, the chosen photo is then written on that condition,
which settles a race with release 0.2, and the claims are deleted. That is safe because a writer reads the photo's key after its last listing.

**Its cost.** On such a service a new photo takes ten more requests, eight of them in a row, and is sent twice. A bucket that keeps versions needs a rule to expire those under `v1/claims/`.

**What was set aside.** A conditional copy would save sending the photo again, but services differ in whether they keep to one. A claim without the photo's bytes could not be carried on,
so a dead writer would block its delivery. Labelling every bucket for claims is not safe beside release 0.2.

**What is left.** A backend of 0.2 makes no claims there, so its held write can still replace a photo if the service changes. `faults/run service-overwrites-an-old-racer` shows the same with the newer backend's write held up, as an expected failure. Claims also trust the service's listings.

**Tests.** `faults/run service-begins-to-overwrite`, `service-overwrites-without-warning` and `service-overwrites-a-racer`,
and `a_service_that_ignores_create_if_absent_is_sent_one_photo_though_claims_are_deleted`.
