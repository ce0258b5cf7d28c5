# `open_bi` waits for good with only 90 of 100 streams open

Status: fixed

The independent test of the transport found it. A client opened 100 streams ahead of need and finished ten. The next did not open in 30 s.

**Cause.** A limit is raised only when that adds a third to what the peer has left (`homing-quic/src/streams/credit.rs`), and the server cannot see
streams that are not yet written to. Homing neither sent nor heeded STREAMS_BLOCKED.

**Fix.** An end whose `open` has to wait sends STREAMS_BLOCKED, once for each limit. Its peer then announces any free place at once, or the next that is freed.
Announcing every freed place unasked was rejected, since it adds a frame to each request. Only [stock clients](silent-client-gets-no-stream.md), which need not send it, are told so.

**Tests.** `a_freed_place_is_offered_to_a_peer_that_opened_its_streams_ahead_of_need` in `crates/homing-quic/src/tests/streams.rs`, and `faults/run stream-credit-withheld`.
