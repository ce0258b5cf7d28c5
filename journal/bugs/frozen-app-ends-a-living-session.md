# A suspended app ends a living session

Status: fixed

The independent test that recorded a fleet under faults found it. Two cuts of 0.3 and 6 s were 9 s apart, and the app's process stood still between them. The session ended as `Superseded`.

**Cause.** The vigil took 8.3 s on the clock for 8.3 s of unanswered challenges. The wait for an ID did likewise.

**Fix.** Both count rounds in which the fleet was heard, and a check that is a round late starts the count again. [The rule for silent sessions](../liveness.md) has the options and the cost.

**Tests.** The case of this name, and `a_living_session_outlasts_short_cuts_whose_gaps_its_phone_has_missed`.
