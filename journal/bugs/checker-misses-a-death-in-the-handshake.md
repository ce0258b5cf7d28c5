# The simulator took a dead backend's session for a living one

Status: fixed

Seed 2600036004 broke P3: a session ended with a reset, and no fault seemed to excuse it.

**Cause.** The check was wrong, and the reset right. The backend sent the session's first packet of data at 4.47 s, and was killed at 4.52 s for 50 ms.
A balancer that delayed everything by 400 ms let that packet out at 4.87 s. The check dated the session from then, and so gave it to the new process.

**Fix.** A session is dated from the first packet that either end sends under the handshake's keys (`homing-sim/src/check/session.rs`). The phone has those keys
only from the process that owns the session, so no earlier death can excuse its end.

**Test.** `p3_excuses_a_restart_only_for_a_session_that_had_its_keys_before` shows both sides.
