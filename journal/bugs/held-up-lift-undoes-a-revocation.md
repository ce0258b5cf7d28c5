# A lift without `Homing-Sequence` undoes a later revocation if it is held up on its way

Status: fixed

It is what remains of [a stale lift](stale-lift.md). A request that waited before it reached the backend's NATS server is the same, byte for byte,
as one that was just sent. [The order of revocations](../order-of-revocations.md) has the proof. The header prevents it.

**Test.** `faults/run held-up-lift-undoes-a-revocation` shows it, and its control shows that the header works.

**Since then.** A lift without the header is now `invalid`, and [no request without it can refuse less](../leases.md#the-order-of-revocations). The case passes.
