# A lift without `Homing-Sequence` undoes a later revocation if it is held up on its way

Status: proven impossible

It is what remains of [a stale lift](stale-lift.md). A request that waited before it reached the backend's NATS server is the same, byte for byte,
as one that was just sent. [The order of revocations](../order-of-revocations.md) has the proof. The header prevents it.

**Test.** `faults/run held-up-lift-undoes-a-revocation` shows it, and its control shows that the header works.
