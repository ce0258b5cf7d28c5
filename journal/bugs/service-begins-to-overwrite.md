# A service that stopped keeping to create-if-absent got false receipts for five minutes

Status: proven impossible

It was left over from [the second pool](second-minio-pool-gives-two-receipts.md). With no outage, the service was tried again only every five minutes.

**Fix.** A backend writes a photo only within 2 s of seeing the service refuse an overwrite, and only if it has just read that the key is absent. So a photo that was stored before that read is never replaced.
A service that fails only under a race is still found by the trial, since a race is eight requests.

**Cost.** A busy backend makes one more request in 2 s, and each photo one more read. A repeat is no longer sent to the service.

**What is left cannot be fixed in a store that is labelled for create-if-absent.** Two backends read that a key is absent, and one's write is held up on its way. The other stores its photo and gives a receipt.
The service then changes, and the held write lands. Its answer is the same as for a new key, and the first photo is gone before any backend can act.

Only a label of claims does without the condition. Giving it to every bucket was set aside: backends of release 0.2 that follow the old label would not be safe beside it,
every photo would be stored twice for good, and claims trust the service's listings in the same way.

**Tests.** `faults/run service-begins-to-overwrite` and `service-overwrites-without-warning` show the fixes, and `service-overwrites-a-racer` what is left.
