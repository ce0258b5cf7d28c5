# A gap in coverage joins two short cuts into one

Status: fixed

The independent test that recorded a fleet under faults found it. Two cuts of 2 and 6 s were 5.5 s apart, and the phone had no coverage between them. The session ended as `Superseded`.

**Cause.** The vigil trusted the network while the second session was not silent. That session was idle for the first 8.3 s, so it could not be.

**Fix.** The second session is asked at every check, and only its answer counts. [The rule for silent sessions](../liveness.md) has the options and the cost.

**Tests.** The case of this name, and `a_living_session_outlasts_short_cuts_whose_gaps_its_phone_has_missed`.
