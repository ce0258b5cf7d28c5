# Five unread downloads stop every other stream of a client that accepts few streams

Status: fixed

The independent test of the transport found it. With `max_bidi_streams` and `max_uni_streams` at 1, an echo on a sixth stream did not come in 10 s.
With the defaults it takes 117 unread streams, by arithmetic.

**Cause.** `homing-quic/src/streams/windows.rs` divides the session's window among the streams that the peer may open, but this end's own streams get
the same reserve.

**Fix.** The session's window is wider by one reserve for each two-way stream that this end has open. The cost is that those bytes may be held too,
70 KiB for each such stream with the defaults. Only this end's application chooses how many there are.

**Tests.** `unread_streams_that_this_end_opened_hold_up_no_other` in `crates/homing-quic/src/tests/streams.rs`, and `faults/run own-unread-streams-block-others`.
