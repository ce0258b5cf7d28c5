# After `switch_to` a network that never answers, no new session is dialled on the one that works

Status: open

The independent tests of the transport and of the phone both found it. The session went on over cellular until its backend was killed or restarted. No
session or receipt came in the next 60 s.

**Cause.** `Choice::for_dial` (`homing-quic/src/paths/client/choice.rs`) takes turns between the chosen path and the standby. The path that really
carried the session has no place there.

**A fix to try.** Keep the last path that answered until the app loses it or the chosen one answers, and give it a turn.

**Test.** `faults/run dead-choice-is-the-only-one-dialled old-path-forgotten-at-restart` shows it.
