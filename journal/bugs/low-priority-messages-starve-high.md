# Small messages of the lowest priority starve a stream of the highest

Status: open

The independent test of the transport found it. On 2 Mbit/s, 50 kB took 1.8 to 24 s beside 40 senders of 1,000 bytes, and 0.2 s alone.

**Cause.** A stream of up to 2,400 bytes may send beyond the window and unpaced, whatever its priority (`homing-quic/src/recovery/mod.rs`). Such
streams refill each gap before bulk qualifies.

**A fix to try.** Let a small stream use the reserve only if no ready stream has a higher priority.

**Test.** `faults/run low-priority-messages-starve-high` shows it.
