# A truncated listing with no continuation token passes for the whole

Status: fixed

**Found by** a model's test of the ledger, the bucket and NATS.

**Promise.** `recover` gives each photo in the store its receipt back, and two different photos never both get one (P10).

**How it showed.** The rig's S3 service was made to ignore `list-type=2` and page by markers. No real service was tried. `check` passed. After the loss of the ledger, `recover` exited with 0 and 1,000 receipts of 1,010, and a different photo then got a receipt for the last delivery.

**Cause.** `object_store` ends a listing that has no `NextContinuationToken`. `Asked::vet` in homing-store's `answer.rs` looks for `<IsTruncated>`, but not at its value. By the code, `delete`, `verify` and a migration miss the later pages too.

**Fix.** `vet` fails a page that is truncated and has no token, so every command that lists stops and says why. `homing check` still passes such a service, since it lists less than a page.

**Test.** `truncated-listing-passes-for-the-whole`, and a seeded test of pages in `answer.rs`.
