# A client that never sends STREAMS_BLOCKED waits below the limit on streams

Status: fixed

It was what remained of [an earlier bug](stream-credit-withheld.md). A client finished ten of its first 100 streams, and was offered no more in 15 s.

**Cause.** A limit was raised unasked only when that added a third to what the peer seemed to have left (`homing-quic/src/streams/credit.rs`). The server cannot see streams that are open and not yet written to.

**Fix.** A peer that does not declare Homing's extensions is told of every freed place. Homing's own client says when it waits, from the release after 0.2.0 on.

**Cost.** A stock client gets one more frame for each stream, which takes a small packet if nothing else is being sent.

**Tests.** `a_stock_client_is_offered_a_freed_place_without_asking` in `crates/homing-quic/src/tests/streams.rs`, and `faults/run silent-client-gets-no-stream`.
