# The phones' tests killed a backend that did not have the session

Status: fixed

**Found by** a model that repeated `services.py`, after the step `phone` had failed in three runs of CI.

**How it showed.** The Kotlin app never said `held SocketException`, and the script gave up after 60 s. That came in none of 40 plain runs, and in 2 of 15 while processes were held up for as long as 1.2 s.
The last failure in CI was of this script, and its time fits, but its log was lost.

**Cause.** Android's monitor wakes the courier as cellular comes up, which drops a handshake that a backend may already have counted. Two backends then showed one session each, and the script guessed between them.

**Fix.** `homing id decode` names the backend of the session that the app has told of. The checks after the kill are the same.

**Test.** Under the same holds it then failed none of 22. With Wi-Fi slowed so that the wake meets the handshake, the old script failed 6 runs of 30, and the new one none.
