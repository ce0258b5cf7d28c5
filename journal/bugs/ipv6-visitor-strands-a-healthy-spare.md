# An unused IPv6 route takes out a spare whose IPv4 has no plain default route

Status: fixed

**Since the redesign.** A balancer no longer guesses which routes phones need. It is unfit exactly while it has no route to an address in `balancer.routes_to` ([why](../quorum.md)). What follows describes the design before it.

The independent test of [the last change to lost routes](unused-ipv6-route-isolates-a-balancer.md) found it, against X7.
A spare on `[::]` had its IPv4 default route by source, or only a route to its phones. Its one client had come by IPv6, and the IPv6 default route went.
It was `isolated` for five minutes, though it could serve IPv4 phones. This began when a loss first counted with no refusal, and that change did not cure it.

**Cause.** `survey` looks routes up only from the listening address and the sources of past replies, and only to past clients and by the default route. It finds `Reach::Nobody`.

**Test.** `a_spare_that_routes_ipv4_by_source_can_lose_an_unused_ipv6_route` in `homing-udp` is an expected failure.

**No fix was tried.** Each of four changes to this judgement brought regressions, and no time was left to test a fifth.
One could give `survey` the sources that `lacks` has, at the risk of [counting a management route](management-route-makes-a-peer-seem-better.md). That would not help a spare with no IPv4 default route at all.
