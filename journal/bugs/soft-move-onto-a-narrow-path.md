# In mid-upload, `switch_to` leaves a working path for one that cannot carry 1,200 bytes

Status: fixed

The independent test of the transport found it. The client reported `Moved` at once, and the upload made no progress in 30 s.

**Cause.** A move's challenge is padded only if that leg has already lost full packets (`homing-quic/src/paths/client/leg.rs`). After the small
answer, the old leg is given up for good.

**Fix.** A path that a session would leave another for must answer a padded challenge first, and the server pads its response. That holds for a soft
move, a standby's first validation and the return to the chosen path. The challenge's data says whether it was padded, so a late answer to a small one
proves nothing. A hard move has nothing to lose, and stays small.

**Cost.** Each such challenge and response takes 1,200 bytes, and the first goes twice. A server of release 0.2 does not pad, so with it only the
uplink is tested for sure.

**Tests.** `faults/run soft-move-onto-a-narrow-path`, `a_soft_move_keeps_off_a_path_that_is_narrow_in_either_direction` in `homing-quic`, and the
seeded test in `homing-quic/src/tests/any_way.rs`.
