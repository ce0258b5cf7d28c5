# A service that stopped keeping to create-if-absent got false receipts for five minutes

Status: partly fixed

It was left over from [the second pool](second-minio-pool-gives-two-receipts.md). With no outage, the service was tried again only every five minutes.

**Fix.** A backend writes a photo only within 2 s of seeing the service refuse an overwrite. That costs a busy backend one request in 2 s, a photo after a pause one more
round trip, and an idle backend nothing. A service that fails only under a race is still found by the trial, since a race is eight requests.

**What is left cannot be fixed.** A service can change between any test and the photo's own request, and its answer to that request is the same as for a new key.
Reading the key first would not do, since two racers both find it absent. Only a label of claims does without the condition.

**Tests.** `faults/run service-begins-to-overwrite` shows the fix, and `service-overwrites-without-warning` what is left.
