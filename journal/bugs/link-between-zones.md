# With one link between zones down, a ready balancer drops a living backend's packets for good

Status: partly fixed

**Since the redesign.** A balancer now grades itself from what it reaches, and the router prefers one that hears a quorum ([why](../quorum.md)). If a cut leaves no quorum, both sides serve, and our client tries other ports. What follows describes the design before it.

The independent test of the fleet found it. A balancer lost the zone that held the other balancer and one backend. It stayed ready for 30 s, and
served none of that backend's five stock phones.

**Cause.** A probe comes home by way of a third worker, which prevents a verdict. But packets are never relayed through a worker
(`homing-fleet/src/balancer/detour.rs`), and readiness ignores that proof.

**Fix.** A balancer says in its heartbeats when a probe shows a living worker that it has no way to. Workers say whether they hear a ready balancer with no such trouble, and if so it stands aside after 3 s.
The balancer that they mean does not stand aside for this reason, so the rule cannot empty the fleet.

**What is left.** If each balancer misses some worker, all stay ready, and Homing's client tries other ports. Standing aside would then leave some worker's phones with no way at all.
Relaying through a worker would mend that. It needs a new kind of tunnel packet in both directions on the workers' packet path, and was not built.

**Test.** `a_balancer_that_has_lost_the_zone_of_a_worker_and_its_relay_stands_aside`, `a_balancer_that_misses_a_worker_stays_while_no_other_does_better`, and `faults/run link-between-zones`.
`faults/run every-balancer-misses-a-zone` shows what is left.
