# In mid-upload, `switch_to` leaves a working path for one that cannot carry 1,200 bytes

Status: open

The independent test of the transport found it. The client reported `Moved` at once, and the upload made no progress in 30 s.

**Cause.** A move's challenge is padded only if that leg has already lost full packets (`homing-quic/src/paths/client/leg.rs`). After the small
answer, the old leg is given up for good.

**A fix to try.** Pad the challenge and the response of a soft move, which costs no time.

**Test.** `faults/run soft-move-onto-a-narrow-path` shows it.
