# A balancer that was told to drop reserved networks stayed isolated with its default route back

Status: fixed

The independent test of the second fix for lost routes found it, on real processes. A route that drops 198.51.100.0/24 was added while the balancer ran, and its default route later went for 2 s.

**Cause.** The balancer looks for its default route by looking up an address in that network, and took any error to mean that the route was missing.

**Fix.** Only "network is unreachable" means that. Any other error is no answer, and no answer is never a lost route (`homing-udp/src/routes.rs`).

**Test.** `faults/run late-bogon-route-isolates-a-balancer` fails without the fix.

**Cost.** Such a machine cannot tell when its default route is missing, so it stays ready then. A policy rule of the kind `unreachable` for that network gives the same error as a missing route, and still misleads it.
