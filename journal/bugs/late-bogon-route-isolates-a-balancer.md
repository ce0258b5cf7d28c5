# A balancer that was told to drop reserved networks stayed isolated with its default route back

Status: fixed

The independent test of the second fix for lost routes found it, on real processes. A route that drops 198.51.100.0/24 was added while the balancer ran, and its default route later went for 2 s.

**Cause.** The balancer looks for its default route by looking up an address in that network, and took any error to mean that the route was missing.

**Fix.** The way counts as lost only while the phone that was refused has no route either (`homing-udp/src/routes.rs`). [The full rule](node-that-cannot-reply-stays-ready.md) is with the first bug.

**Test.** `faults/run late-bogon-route-isolates-a-balancer` fails without the fix.

**What failed.** Taking only "network is unreachable" for a missing route left such a balancer ready when it did lose its default route, as the independent test of the core showed.
`faults/run rejecting-route-hides-a-lost-default` holds that.
