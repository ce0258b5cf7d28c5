# With a standby, 13 dead paths ended a session

Status: open

The independent test of the clients' fixes found it in Kotlin, with the default `Networks()`. In a dead zone, better networks came up one after another, and each left the one before it as the standby.
After 13 of them, 16 of 16 sessions ended with "no connection ID is left for a new path", where P9 promises 16 paths. So did 14 moves while the backend was paused for 7.5 s.

**Cause.** `switch_to` overtakes the unanswered move before it, and retires that path's ID. `stand_by` then names the same path, which takes a second ID. The 18 IDs that are kept for moves allow for one a path.
An app that never reports the older networks as lost pays twice for every move, and so has fewer still.

**Test.** The case `soft-moves-cost-two-ids` is an expected failure.
