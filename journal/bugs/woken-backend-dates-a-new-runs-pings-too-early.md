# A backend that has just woken puts a new run's pings before the earlier run's

**Found by** the independent test of [the fix for pings that wait out a pause](restarted-apps-pings-pass-older-ones.md), which caused it. It was never released.

**Kind:** wrong answer (E3). The stream's last position for the driver is an old one.

**How it showed.** The stream is away, and one backend of two is paused. Apps start, ping on the other, and restart just as the first wakes. For about half of them, the stream later has the second run's ping first.
That came in 5 runs of 5, and in none on 83efc869 or without the pause.

**Cause.** Every ping that a backend read within 450 ms of waking was dated from the start of the pause, even on a session that began after it. The other backend still held the first run, and took the second run's ping for an earlier one.

**Fix.** A ping is not dated before the start of its run's session on that backend. If that session is gone and the run's first ping was itself read on waking, its pings keep the time of their reading.

**What failed.** The first fix had only the first rule. Apps that restarted at random beside pauses, with the stream away, still had pings out of order in most runs, since some had closed their sessions by the time of the question.

**Limit.** A run that had a session before the pause, sends its very first ping into it, and closes, is taken for a new one. Its pings can then follow the next run's, as they could before any ping was dated back.

**Tests.** The cases `app-restarts-onto-a-backend-that-has-just-woken` and `app-closes-on-a-backend-that-has-just-woken`.
