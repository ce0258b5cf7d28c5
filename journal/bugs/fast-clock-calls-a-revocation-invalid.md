# A backend whose clock is fast calls a sound revocation invalid

Status: fixed

**Found by** a model's test of the ledger, the bucket and NATS.

**Promise.** Nodes' clocks may show any time, and `invalid` means that a request is malformed.

**How it showed.** One backend of three was a day fast. It answered its share of 60 revocations with `invalid`, and revoked nobody. Each named the time of an hour later.

**Cause.** `request::revocation` in homing-dispatch refuses a time that has passed, to catch a duration given by mistake. It goes by the backend's own wall clock.

**Fix.** A duration is told by its size, which is under 10^9, and no clock is read. The ledger's clock was no better a judge, since a folder's own ledger has the backend's.

**Cost.** A time that has truly passed is now `revoked`. It refuses only tokens that have expired, and with a higher sequence it replaces a standing revocation, as any time does.

**Test.** `fast-clock-calls-a-revocation-invalid`.
