# `homing connect` gave up its working path when a route came back briefly

Status: fixed

The independent test of the fix for paths (e1afccb) found it. A dead Wi-Fi lost the default route for 0.15 s and took it again, and an echo over cellular took 0.85 s in place of 0.3 s. That fix had caused it.

**Cause.** Of two paths on one uplink it always dropped the older, though that carried the session and the newer had not answered.

**Fix.** It keeps the older one if only that has answered. This costs nothing.

**Test.** The tester's script now shows 0.30 s. No fault case holds it. One was written that drops every new port on cellular during the flap, but in about a quarter of its tries
no echo came in 20 s, with this fix and also before e1afccb. That was not traced, and may be another bug.
