# Small messages of the lowest priority starve a stream of the highest

Status: fixed

The independent test of the transport found it. On 2 Mbit/s, 50 kB took 1.8 to 24 s beside 40 senders of 1,000 bytes, and 0.2 s alone.

**Cause.** A stream of up to 2,400 bytes may send beyond the window and unpaced, whatever its priority (`homing-quic/src/recovery/mod.rs`). Such
streams refill each gap before bulk qualifies.

**Fix.** A small stream passes the window only if no bulk data of a higher priority is ready. Bulk data that waits for credit or for a turn holds nothing up.
A rule that also gave bulk data of equal priority one packet in 16 was built and dropped: such a stream already got more than its equal share.

**Tests.** `small_messages_wait_for_a_higher_stream` in `crates/homing-quic/src/tests/streams.rs`, and `faults/run low-priority-messages-starve-high`.
