# `homing connect` drops its only working route for good after a blink of that link

Status: open

The independent test of the gateways found it. A dead Wi-Fi held the default route, and the cellular link went down for 0.3 s. No echo came in the
next 20 s.

**Cause.** `homing-gateway/src/connect/follow.rs` gives up the fallback at the first check that finds it unusable, and only the best route is looked
up again.

**A fix to try.** Remember the fallback until the chosen route has answered.

**Test.** `faults/run connect-forgets-working-route` shows it.
