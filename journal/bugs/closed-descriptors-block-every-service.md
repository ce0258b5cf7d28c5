# Closed descriptors to one hung service block every service

Status: open

**Found by** a model's test of the clients and gateways.

**Promise.** A session has at most 64 streams in use, and a closed one is not in use.

**How it showed.** An app detached the descriptors of 64 sockets to a hung service, wrote a request on each, and closed them. It could then connect to no service for the 45 s that were tried. Plain sockets did no such harm.

**Cause.** The relay in homing-mobile's `descriptor.rs` takes a closed descriptor for a half-closed one. It finishes the stream, and learns that the app has gone only when the service writes.

**What to try.** No fix has been made. Watch the socket for a hang-up in both directions, and then stop the receiving half.

**Test.** `closed-descriptors-block-every-service`, an expected failure.
