# A client that never sends STREAMS_BLOCKED waits below the limit on streams

Status: open

It is what remains of [an earlier bug](stream-credit-withheld.md). A client finished ten of its first 100 streams, and was offered no more in 15 s.

**Cause.** A limit is raised unasked only when that adds a third to what the peer seems to have left (`homing-quic/src/streams/credit.rs`). The server cannot see streams that are open and not yet written to.

**Test.** `faults/run silent-client-gets-no-stream` shows it.
