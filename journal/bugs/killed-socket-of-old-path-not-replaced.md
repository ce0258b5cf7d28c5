# A killed socket is not replaced on the path that carries the session while a move is unanswered

Status: open

The independent test of the transport found it. After a switch to a dead Wi-Fi, the cellular socket was killed, as iOS does to a suspended app. No
echo came in 30 s.

**Cause.** `start_afresh` (`homing/src/client/paths.rs`) renews only the chosen path and the standby.

**A fix to try.** Give the last path that answered a role, and renew that too.

**Test.** `faults/run killed-socket-of-old-path-not-replaced` shows it.
