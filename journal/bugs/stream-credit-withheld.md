# `open_bi` waits for good with only 90 of 100 streams open

Status: open

The independent test of the transport found it. A client opened 100 streams ahead of need and finished ten. The next did not open in 30 s.

**Cause.** A limit is raised only when that adds a third to what the peer has left (`homing-quic/src/streams/credit.rs`), and the server cannot see
streams that are not yet written to. Homing neither sends nor heeds STREAMS_BLOCKED.

**A fix to try.** Announce freed places with the next packet, and at once on STREAMS_BLOCKED.

**Test.** `faults/run stream-credit-withheld` shows it.
