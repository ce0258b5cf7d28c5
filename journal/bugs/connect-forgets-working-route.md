# `homing connect` drops its only working route for good after a blink of that link

Status: fixed

The independent test of the gateways found it. A dead Wi-Fi held the default route, and the cellular link went down for 0.3 s. No echo came in the
next 20 s.

**Cause.** `homing-gateway/src/connect/follow.rs` gives up the fallback at the first check that finds it unusable, and only the best route is looked
up again.

**Fix.** Up to eight earlier routes are remembered until the current one has answered. One whose link is down loses its path, and gets a new one when
the link is back. The standby is the one that answered last, and each failed dial passes that turn on. `Client::has_answered` now needs a validated
path, since a wrong server or a narrow path can be heard too.

**Tests.** `faults/run connect-forgets-working-route`.
