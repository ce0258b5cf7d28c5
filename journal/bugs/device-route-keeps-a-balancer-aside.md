# A healthy balancer stands aside for good if its route to phones has no gateway

Status: fixed

**Since the redesign.** A balancer no longer guesses which routes phones need. It is unfit exactly while it has no route to an address in `balancer.routes_to` ([why](../quorum.md)). What follows describes the design before it.

The independent test of [the last change to lost routes](unused-ipv6-route-isolates-a-balancer.md) found it, against X7.
With `rp_filter` on, a link flapped, and only the phones' route was put back, with no gateway, as over a tunnel. One past client had come by the default route.
The balancer stayed `isolated`, but for 3 s after five minutes. It is a regression from [the fix for a link's flap](link-flap-clears-a-lost-route.md).

**Cause.** `is_nearby` takes every IPv4 address that needs no gateway for one on the machine's own subnet. Its return ends no loss, and the loss repeats.

**Test.** `faults/run device-route-keeps-a-balancer-aside` is an expected failure.

**No fix was tried.** Each of four changes to this judgement brought regressions, and no time was left to test a fifth.
One could judge nearness by the prefixes of the machine's addresses. Phones on the subnet itself would still be misjudged.
