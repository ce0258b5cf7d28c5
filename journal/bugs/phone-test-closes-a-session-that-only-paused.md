# The phones' test of restarts closed a session whose backend had only paused

Status: fixed

**Found by** a model that repeated `restarts.py` while it froze the backends' workers for up to 800 ms.

**How it showed.** "3 requests failed", in 4 runs of 12. Freezes of any thread had not shown it in 44 runs, since few of them met a worker.

**Cause.** The script's second half checks that an app can drop a hung backend's streams. So the app closed stalled sessions all along, and a backend counts as stalled after a third of a second. A pause during the restarts thus failed requests that would have gone on.

**Fix.** During the restarts the app calls `closeStalledSessions` only for a session that works, which must close nothing. It is told to drop stalled ones just before its backend is hung.
A pause also moves the session, so that a restart can miss it. If the app has told of a stall, the restarts are played again, up to five times in all. No request may fail in any of them, and one must be free of stalls and give the same counts as before.
The first cure let the last round count even with a stall, which an independent reading found looser.

**Test.** Under the same freezes it failed none of 22 runs.
