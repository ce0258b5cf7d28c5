# After a site lost IPv6, a balancer that lost IPv4 too kept its phones

Status: fixed

The independent test of [counting a loss with no refusal](path-filter-hides-a-lost-route.md) found it, against P4 and F1. Every balancer had served an IPv6 client, and the site's IPv6 route went for good.
One later lost its IPv4 default route, and stayed ready. No release has it.

**Cause.** The IPv6 loss renewed itself for ever, so every balancer said that it could not reply, and none seemed better than the broken one.

**Fix.** A loss counts [only after a sign that phones need the route](unused-ipv6-route-isolates-a-balancer.md).

**Tests.** `faults/run old-ipv6-loss-hides-a-lost-route`, and the table in `a_loss_counts_only_after_a_sign_that_phones_need_the_route`.

**What is left.** A heartbeat does not say in which family a balancer cannot reply. While a loss in one family counts on every balancer, none stands aside for a loss in the other.
That ends five minutes after the last sign. The case `refused-ipv6-hides-a-lost-route` shows it. A fix needs workers to choose a balancer by family, and was not tried.
