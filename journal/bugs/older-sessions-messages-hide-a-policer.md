# An older session's messages keep a newer one's transfer behind a policer

Status: fixed

**Found by** the independent test of [the fix that caused it](older-session-never-takes-a-bridge.md). It was never released.

**Steps and result.** A backend's pause leaves `homing connect` with two sessions. The older echoes 2 kB four times a second, UDP is policed at 128 kbit/s, and the newer echoes 500 kB.
That took 1.0, 1.5 and 3.5 s, against 0.3 s at c9478e82. Going by the length of five other runs, it took up to about 15 s, with one message a second.

**Cause.** The first session to get a full packet was watched until it had none for 2 s, so nobody saw the newer one's losses.

**What failed.** The first fix watched the newest of several loaded sessions. Its independent test showed the same bug the other way round: with messages on the newest,
the older one's transfer brought half of its 500 kB in 25 s. a895c637, which never watched an older session, did the same.

**Fix.** Age does not count. The session with the largest transfer, up or down, is watched. Another takes over only with twice as many bytes, since each change begins the watch again.
One whose full packets cannot pass outweighs any. Each way round, the transfer now takes about 0.5 s.

**Cost.** A session that cannot blame a firewall may be the one that is watched. Nothing changes while a phone has one session.

**Tests.** `older-sessions-messages-hide-a-policer` and `older-sessions-messages-hide-a-download` fail with neither fix. `newer-sessions-messages-hold-back-a-tunnel` and the simulated
`newer-sessions-messages-hide-a-policer` fail with only the first. `neither_sessions_messages_hide_the_others_transfer` holds the rule.

**An independent reading.** The first fix's unit test failed without it, but its case could not. The messages shared the policer, so their own losses gave it away within 25 s. The case now polices each flow apart.

**A reading of the second fix.** The changed case is stricter, since only the transfer can now show the policer. Two uploads, and an upload beside a download, reached a bridge within a second.
[Two downloads may not](slowed-sessions-download-hides-a-policer.md), which is new.
