# A backend that returned from a pause or a cut went on serving a revoked driver's open session

Status: fixed

The independent check of the clients' record found it. A backend was paused for 23 s, and a driver was revoked meanwhile. On waking, it published that driver's pings, up to 10 s after `revoked`.
If all balancers restarted during a cut, the session itself survived, and was served until the backend had caught up.

**Cause.** A backend that had not caught up refused new sessions, but served the open ones. A session that was closed by a revocation was also read to its end.

**Fix.** The courier has a time until which it is sure to know every revocation. Past it, [no session takes any bytes](held-pings-die-in-a-drain.md) and no update is sent, until the backend has caught up. Nothing more is read from a revoked session.

**Test.** `what_a_driver_sends_waits_unconfirmed_while_the_backend_cannot_tell_who_is_revoked`.

**Cost.** The clock is read for each packet. A backend that has been without balancers for 11 s, and can reach neither the store nor a backend that has caught up, now leaves its open sessions' pings with their phones too.
