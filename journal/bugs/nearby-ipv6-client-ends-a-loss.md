# One client on its IPv6 subnet makes a balancer with no way out ready again

Status: fixed

**Since the redesign.** A balancer no longer guesses which routes phones need. It is unfit exactly while it has no route to an address in `balancer.routes_to` ([why](../quorum.md)). What follows describes the design before it.

The independent test of [the last change to lost routes](unused-ipv6-route-isolates-a-balancer.md) found it, against P4 and F1.
A balancer on `[::]` had `rp_filter` on and no IPv6 default route. It served a client on its own IPv6 subnet and a far IPv4 phone, and lost its IPv4 default route.
It stood aside for five minutes, and then stayed ready and served no phone. It is a regression from that change.

**Cause.** IPv6 ignores `SO_DONTROUTE`, so `is_nearby` is false for every IPv6 address, even `::1`. `survey` takes that for `Reach::Beyond`, and the loss does not repeat.

**Test.** `a_loss_repeats_whichever_family_a_nearby_client_used` in `homing-udp` is an expected failure. Its nearby client is `::1`, which the real `is_nearby` judges.

**No fix was tried.** Each of four changes to this judgement brought regressions, and no time was left to test a fifth.
One could judge nearness by the prefixes of the machine's addresses, in both families.
