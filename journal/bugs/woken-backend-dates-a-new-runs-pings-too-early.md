# A backend that has just woken puts a new run's pings before the earlier run's

**Found by** the independent test of [the fix for pings that wait out a pause](restarted-apps-pings-pass-older-ones.md), which caused it. It was never released.

**Kind:** wrong answer (E3). The stream's last position for the driver is an old one.

**How it showed.** The stream is away, and one backend of two is paused. Apps start, ping on the other, and restart just as the first wakes. For about half of them, the stream later has the second run's ping first.
That came in 5 runs of 5, and in none on 83efc869 or without the pause.

**Cause.** Every ping that a backend read within 450 ms of waking was dated from the start of the pause, even on a session that began after it. The other backend still held the first run, and took the second run's ping for an earlier one.

**Fix.** A ping is not dated before the start of its run's session on that backend.

**Limit.** Only the driver's newest session there is known. A run that begins and is closed or followed by another, before the question about it comes, is still dated from the pause if it pinged within those 450 ms.

**Test.** The case `app-restarts-onto-a-backend-that-has-just-woken`.
