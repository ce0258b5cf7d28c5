# `homing connect` gave up its working path when a route came back briefly

Status: fixed

The independent test of the fix for paths (e1afccb) found it. A dead Wi-Fi lost the default route for 0.15 s and took it again, and an echo over cellular took 0.85 s in place of 0.3 s. That fix had caused it.

**Cause.** Of two paths on one uplink it always dropped the older, though that carried the session and the newer had not answered.

**Fix.** It keeps the older one if only that has answered. This costs nothing.

**Test.** The fault case `connect-flap-drops-working-path`. It drops what Wi-Fi sends, since with no route the device reached the fleet on that link itself.
