# The order of revocations

This design has been replaced by [leases](leases.md#the-order-of-revocations).

The rule is that the last revocation or lift that was answered `revoked` is the one in force. Four things make it true.

**A request may carry its order.** `Homing-Sequence` becomes the stamp, so it does not matter where or how long a request waits.

**A request without one is stamped only if it is fresh.** With each heartbeat a backend sends a tick, which NATS brings back on the
connection that also brings the requests. Requests are read before mail, so any request that is read was queued after the last
tick to return. If that tick is over 1.4 s old, the answer is `unknown` and nothing is done.

This cannot cover a request that waited before the backend's own server queued it. Such a request is the same, byte for byte, as one
that was sent just now, and that one must be obeyed. Only the sender can tell them apart, hence the header.

**Stamps come from the fleet's clock.** A backend can stamp a request and then hang or die before anyone hears of it. Its stamp
turns up later, from its memory or from the store. "One above the highest known" cannot pass a stamp that nobody knows, and nor can a
wall clock that is behind. So ticks carry the furthest clock, and every backend follows it. A backend adopts even its own wall clock
only when its tick returns. A lead of over a day is ignored, so that one wild clock or sequence does not move the fleet.

**`revoked` needs every backend to agree.** One that holds a later, contrary entry answers the roll call with `Dissent`, and the
request gets `unknown`. The loser is never stamped again, since it may be the stale one. The dispatcher's retry is a new request.

## Catching up

A revocation is confirmed without the backends that the balancers hold dead. So a backend admits drivers only if it has caught up
since the balancers last began to count it (`Server::presence`). Either a peer vouches for its digest, in answer to a tick from
that period, or it reads the store. The reading must begin once the others are sure to wait for it: at once if it hears them all
over NATS, and otherwise after 3 s.

## Costs

- Ticks double the messages that idle backends exchange.
- One backend lists the revocations in the store every 5 s. All do while any backend is unheard.
- A backend that starts without NATS is ready 3 s later.
- If all backends lose the balancers for 11 s while the store is unusable, none can vouch, and they admit nobody until the store is
  back. They cannot rule out that other backends, since gone, confirmed a revocation meanwhile.
- When every balancer is under 12 s old, `offline` and `revoked` are `unknown`.

Reserving each stamp in a round of its own, as Paxos does, would do the clock's job. It was not built, because reservations would
have to be stored and passed on like the revocations themselves.
