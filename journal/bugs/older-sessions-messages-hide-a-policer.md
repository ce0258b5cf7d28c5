# An older session's messages keep a newer one's transfer behind a policer

Status: fixed

**Found by** the independent test of [the fix that caused it](older-session-never-takes-a-bridge.md). It was never released.

**Steps and result.** A backend's pause leaves `homing connect` with two sessions. The older echoes 2 kB four times a second, UDP is policed at 128 kbit/s, and the newer echoes 500 kB.
That took 1.0, 1.5 and 3.5 s, against 0.3 s at c9478e82. Going by the length of five other runs, it took up to about 15 s, with one message a second.

**Cause.** The first session to get a full packet was watched until it had none for 2 s, so nobody saw the newer one's losses.

**Fix.** Of several loaded sessions, the newest is watched. Five runs took 0.4 to 0.5 s.

**Cost.** A newer session's large messages can hide an older one's transfer, which at c9478e82 was never watched at all. `faults/run newer-sessions-messages-hide-a-policer` shows that.

**Test.** `an_older_sessions_messages_do_not_hide_a_newer_ones_transfer` holds the rule, and was written after the fix. `older-sessions-messages-hide-a-policer` prints the time, and fails only at 25 s, so it passed before too.
