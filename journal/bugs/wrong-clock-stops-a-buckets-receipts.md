# A backend whose clock is 20 minutes off gives no receipt from a bucket

**Found by** the independent test of the operator's tools.

**Kind:** broken promise. **It takes** a wrong clock.

The promise, in docs/promises.md: every promise holds though nodes' "clocks may show any time".

Steps: start the only backend with its clock 20 minutes slow, on MinIO, and send a photo.

Expected: a receipt. Got: none in 25 s, and `RequestTimeTooSkewed` in the log. With other backends that are well, phones should go to those, which was not run.

It showed in 3 of 3 runs. The control, which the case describes, was quiet in each of at least 2.

Cause: requests are signed with the machine's time (crates/homing-store/src/bucket.rs, by `object_store`).

**Fix.** If a refusal's `Date` is over five minutes from the time of the signature, that request and all later ones are signed again by the service's clock. `object_store` takes no time to sign with, so `skew.rs` makes the signature itself.

**Test.** The case `wrong-clock-stops-a-buckets-receipts`.
