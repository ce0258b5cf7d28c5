# A photo's event has no `lease`, which the manual says that it has

**Found by** the independent test of dispatch.

**Kind:** broken promise. **It takes** plain use.

**Promise.** docs/events.md gives an arrival "`driver`, `session`, `backend`, `lease`, `time_ms` and `number`", and `homing.photo.NAME` "As for an arrival, and `delivery`, …".

**Steps.** Subscribe to `homing.photo.ann`, and upload a photo.

**Expected:** all six fields. **Got:** all but `lease`. A program that decodes the documented fields strictly fails on every photo.

**How often.** 5 of 5 on NATS 2.15. The control, which looks at the arrival, 0 of 3.

**Cause.** `Body` has no such field (crates/homing-dispatch/src/events/photos/mod.rs:61), and the ledger does not record it.

**Elsewhere.** `homing.photos` gives the same bodies.

**Fix.** List a photo's fields in the manual, without `lease`, and change this script to match. Or record the lease with the receipt.

**Open.** The case `photo-event-lacks-its-lease` shows it, as an expected failure.
