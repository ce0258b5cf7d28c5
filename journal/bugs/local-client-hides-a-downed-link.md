# With no reverse-path filter, a balancer whose public link is down stays ready

Status: fixed

**Since the redesign.** A balancer no longer guesses which routes phones need. It is unfit exactly while it has no route to an address in `balancer.routes_to` ([why](../quorum.md)). What follows describes the design before it.

The independent test of [the last change to lost routes](unused-ipv6-route-isolates-a-balancer.md) found it, against P4 and F1.
The public link went down with the default route. The balancer stayed ready if a recent client had come over another link, or if it had served nobody.
If replies had just been refused, it stood aside for only five minutes. It is a regression from that change, though the code that always needed a refusal stayed ready too.

**Cause.** A downed link brings no packets, so no reply is refused. With no filter the loss then counts only at `Reach::Nobody`. One nearby client gives `OwnSubnets`, and an idle balancer makes no survey.

**Test.** `a_downed_public_link_counts_though_a_client_came_over_another` in `homing-udp` is an expected failure.
The row `(&[], &[DOWN], [NEVER, ONCE])` in the table beside it records the idle balancer's wrong verdict, and a fix must change it.

**No fix was tried.** Each of four changes to this judgement brought regressions, and no time was left to test a fifth.
One could survey while idle too, and need no refusal once a default route has gone and nothing beyond the machine's subnets is reached.
