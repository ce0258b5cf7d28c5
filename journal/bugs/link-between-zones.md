# With one link between zones down, a ready balancer drops a living backend's packets for good

Status: open

The independent test of the fleet found it. A balancer lost the zone that held the other balancer and one backend. It stayed ready for 30 s, and
served none of that backend's five stock phones.

**Cause.** A probe comes home by way of a third worker, which prevents a verdict. But packets are never relayed through a worker
(`homing-fleet/src/balancer/detour.rs`), and readiness ignores that proof.

**A fix to try.** Stand aside while another balancer reaches a living worker that this one cannot, or relay by the probe's way.

**Test.** `faults/run link-between-zones` shows it.
