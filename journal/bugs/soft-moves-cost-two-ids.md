# With a standby, 13 dead paths ended a session

Status: fixed

The independent test of the clients' fixes found it in Kotlin, with the default `Networks()`. In a dead zone, better networks came up one after another, and each left the one before it as the standby.
After 13 of them, 16 of 16 sessions ended with "no connection ID is left for a new path", where P9 promises 16 paths. So did 14 moves while the backend was paused for 7.5 s.

**Cause.** `switch_to` overtakes the unanswered move before it, and retires that path's ID. `stand_by` then names the same path, which takes a second ID. The 18 IDs that are kept for moves allow for one a path.
An app that never reports the older networks as lost pays twice for every move, and so has fewer still.

**Fix.** A session sets an overtaken move aside with its ID and port, and the standby takes both over if it is on that path. The ID is retired at the next answer or move, or when the path is lost or a move needs an ID.
Refusing a standby any of the kept IDs was not chosen, since a new standby may be the only way out of a dead zone.

**Cost.** One ID may be retired a little later.

**What failed.** Doing so only once the session counted as silent left moves in the first second of a silence at two IDs each.

**Test.** `a_phone_with_a_standby_outlasts_sixteen_dead_paths` and `soft_moves_in_the_first_second_of_a_silence_cost_one_id_each` in `homing-quic`, and the case `soft-moves-cost-two-ids`.
