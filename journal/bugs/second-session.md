# With two sessions, updates went to the old phone for good, or were refused

Status: fixed

The independent test of dispatch found both. A phone that took 1.5 s to read lost its place with the keeper, and a backend tried only
its newest session, even a dead one.

Only a session's end removes its hint. An update goes on to another session, here or elsewhere, only if the phone is *silent*: no packet has come
from it for 1.5 s after an update. A slow reader still acknowledges, so it keeps its updates. A backend whose phone does not answer asks the keeper for a roll call.
`a_new_phone_that_reads_slowly_keeps_its_updates_from_the_old_one` and `a_dead_session_does_not_hide_a_living_one_on_the_same_backend` show it.

Two phones can both show an update that the first gets after such a silence. Nobody can tell that phone from a dead one.
