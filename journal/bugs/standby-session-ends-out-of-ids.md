# A session with no ID left ended, though it still had its standby path

Status: fixed

The simulator found it at dense seed 990136310. A phone made 30 moves while every balancer was down for 25 s. Its session ended with `OutOfIds` 40 ms before they returned, and P9 allows that only with no path left.

**Cause.** The moves spent every ID, and the session went on by its standby path, which had one. But a move that had no ID ended the session after 10 s of silence, whatever paths were left (`ClientPaths::id_deadline`).
That limit is for an old path that may be gone for good. Here the silence was the fleet's.

**Fix.** While a standby path has an ID, the 10 s begin only when a newer session has connected. That shows that the fleet can be reached, and leaves the backend its 8 s.

**Cost.** If the standby is dead too and no other session can connect, the session ends at its idle timeout, as any other does that has lost coverage.

**Tests.** `a_session_with_no_id_left_outlasts_a_silence_on_its_standby` and `a_session_with_no_id_and_a_dead_standby_ends_once_another_has_worked_for_a_while` in `homing-quic`, and `faults/run standby-outlasts-the-last-id`.
