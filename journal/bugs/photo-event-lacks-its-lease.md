# A photo's event has no `lease`, which the manual says that it has

**Found by** the independent test of dispatch.

**Kind:** broken promise. **It takes** plain use.

**Promise.** docs/events.md gives an arrival "`driver`, `session`, `backend`, `lease`, `time_ms` and `number`", and `homing.photo.NAME` "As for an arrival, and `delivery`, …".

**Steps.** Subscribe to `homing.photo.ann`, and upload a photo.

**Expected:** all six fields. **Got:** all but `lease`. A program that decodes the documented fields strictly fails on every photo.

**How often.** 5 of 5 on NATS 2.15. The control, which looks at the arrival, 0 of 3.

**Cause.** `Body` has no such field (crates/homing-dispatch/src/events/photos/mod.rs:61), and the ledger does not record it.

**Elsewhere.** `homing.photos` gives the same bodies.

**Fix.** The lease follows the session in the note that a receipt commits with its event, so no column is new.
A backend of 0.3.0 would publish the whole note as `session`. So leases now say whether their backends are newer, and nothing is added while one on the roll is not. Such events, and older ones, have a `lease` of 0.

**Cost.** After a return to 0.3.0, the events of receipts from meanwhile have their lease at the end of `session`.

**Test.** `faults/run photo-event-lacks-its-lease`.
