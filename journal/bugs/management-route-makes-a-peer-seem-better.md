# A healthy balancer stands aside for a peer with the same routes

Status: fixed

**Since the redesign.** A balancer no longer guesses which routes phones need. It is unfit exactly while it has no route to an address in `balancer.routes_to` ([why](../quorum.md)). What follows describes the design before it.

The independent test of [the last change to lost routes](unused-ipv6-route-isolates-a-balancer.md) found it, against [the rules of readiness](../../docs/fleet.md#heartbeats-and-states).
Two balancers on `[::]` in a private network had `rp_filter` on, and a default route only for packets from their management addresses. A network that the first had served was retired on both.
The first was `isolated` for five minutes, though it reached every remaining phone. It is a regression from that change.

**Cause.** `lacks_by` accepts a route from any of the machine's addresses, even one that no reply comes from.

**Test.** `a_route_is_lacking_though_the_management_address_has_it` in `homing-udp` is an expected failure. It covers a peer that has served a phone. An idle peer errs in the same way.

**No fix was tried.** Each of four changes to this judgement brought regressions, and no time was left to test a fifth.
One could leave the tunnel's address out if there are others, and try the machine's addresses only until a reply in that family has had a source.
