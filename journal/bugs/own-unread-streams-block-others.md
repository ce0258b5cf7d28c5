# Five unread downloads stop every other stream of a client that accepts few streams

Status: open

The independent test of the transport found it. With `max_bidi_streams` and `max_uni_streams` at 1, an echo on a sixth stream did not come in 10 s.
With the defaults it takes 117 unread streams, by arithmetic.

**Cause.** `homing-quic/src/streams/windows.rs` divides the session's window among the streams that the peer may open, but this end's own streams get
the same reserve.

**A fix to try.** Raise the session's credit by one reserve for each two-way stream that this end opens.

**Test.** `faults/run own-unread-streams-block-others` shows it.
