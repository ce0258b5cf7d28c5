# Each wake doubled the pause before a phone asked for a token again

Status: fixed

**Found by** a model that repeated the phones' `job.py` while it paused its processes.

**How it showed.** The Kotlin app "gave up waiting for the phone's session". It had asked for a token five times within 40 ms, and then waited for 31 s. With an app that was over a second old the wait was 60 s, in 10 runs of 10.
A driver whose login service had failed just then would have waited as long.

**Cause.** `wake` ends the pause before the token's source is asked, and the failure that followed counted as a step of the backoff. Android wakes the courier four times as two networks come up.

**Fix.** Only a pause that has run out lengthens the next. That login then took 3 s.

**Cost.** A source that keeps failing is asked more often after a burst of wakes, since its pauses no longer leap to a minute.

**Test.** `only_a_pause_that_has_run_out_lengthens_the_next` cuts each pause short four times on a virtual clock, and fails without the fix.
