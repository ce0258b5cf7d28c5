# With the reverse-path filter on, a balancer missed the loss of its route to phones

Status: fixed

The independent test of the core found it. Its script was lost, so the case was worked out from the bug's description and the code. With `rp_filter` at 2, a balancer lost its default route and stayed ready.

**Cause.** It looked at its routes only after a reply was refused. The filter drops the packets of a phone that has no route, so there was no reply to refuse.

**Fix.** A balancer looks its [witnesses](node-that-cannot-reply-stays-ready.md) up twice a second, and one that has lost its route counts without a refusal (`homing-udp/src/routes.rs`). The loss ends when any of them has a route again.
It still lapses after five minutes, but then counts anew if the default route has gone or every witness is cut off. One of several private networks may be gone for good, so that counts only once.

**Tests.** `faults/run path-filter-hides-a-lost-route`, `a_route_that_goes_needs_no_refusal` and `a_loss_counts_again_after_it_lapses_unless_only_one_private_network_went`.
An assertion in `routes.rs` had demanded the bug, that a lost route with no refusal does not count. It now demands the opposite.

**Cost.** A balancer makes up to nine look-ups for each address family twice a second, and about three times as many while a route is lost.
If its default route is removed on purpose while it has served nobody, or one of its last eight clients is left without a route, it stands aside for a balancer that still has the route. A restart ends that, as its log says.

Later fixes narrowed [when such a loss counts](unused-ipv6-route-isolates-a-balancer.md), and [what ends it](link-flap-clears-a-lost-route.md).
