# A backend whose clock is fast calls a sound revocation invalid

Status: open

**Found by** a model's test of the ledger, the bucket and NATS.

**Promise.** Nodes' clocks may show any time, and `invalid` means that a request is malformed.

**How it showed.** One backend of three was a day fast. It answered its share of 60 revocations with `invalid`, and revoked nobody. Each named the time of an hour later.

**Cause.** `request::revocation` in homing-dispatch refuses a time that has passed, to catch a duration given by mistake. It goes by the backend's own wall clock.

**What to try.** No fix has been made. Tell a duration by its size, and use no clock. A time that has passed is harmless.

**Test.** `fast-clock-calls-a-revocation-invalid`, an expected failure.
