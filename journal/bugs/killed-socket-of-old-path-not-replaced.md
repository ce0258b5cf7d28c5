# A killed socket is not replaced on the path that carries the session while a move is unanswered

Status: fixed

The independent test of the transport found it. After a switch to a dead Wi-Fi, the cellular socket was killed, as iOS does to a suspended app. No
echo came in 30 s.

**Cause.** `start_afresh` (`homing/src/client/paths.rs`) renews only the chosen path and the standby.

**Fix.** `Dialer::replace_path` gives the new socket every role of the old one. A session that ran on the old one moves to it at once, whichever path
is chosen.

**Tests.** `faults/run killed-socket-of-old-path-not-replaced`, and the seeded test in `homing-quic/src/tests/any_way.rs`.
