# An older session's download keeps a newer one's behind a policer

Status: open

**Found by** the independent test of [the watch over several sessions](older-sessions-messages-hide-a-policer.md), whose second fix caused it.

**Promise.** T2: a phone dials a bridge on noticing policing.

**How it showed.** A backend paused under `homing connect`, which opened a second session. The backend then paused for 0.3 s in each of twelve echoes, and each UDP flow was policed at 64 kbit/s.
Both sessions fetched 500 kB, the older first. The newer had about 100 kB after 12 s, in nine tries of fourteen. With a895c637, and with the second fix taken out, all of it came in four of four.
With only the first pause, it showed in about one run of three.

**Likely cause.** The older session's download is the larger, so it stays watched. [Its raised round trip](download-after-a-pause-stays-behind-a-policer.md) keeps it from blaming a firewall, and the newer, which could, is not asked.
The control fits that, but no run was traced.

**Why the fix stays.** The bug that it mended was worse. That took only a drain and a policer, held photos back, and showed every time. This one also needs a slow backend and two transfers at once.
No fix was tried. The next thing to try is that a session whose round trip is not steady outweighs no other.

**Test.** The expected failure of this name. A try may escape the policer, so it has twelve.
