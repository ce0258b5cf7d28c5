# A backend that is cut off together with one balancer takes that for an outage, and serves a revoked driver for as long as the cut lasts

**Found by** the independent test of the fixes to the fleet and to revocations.

**Kind:** security. **It takes** one ordinary fault.

**Promise.** docs/dispatch.md: "One that is cut off holds its traffic by itself", and "One backend loses both the ledger and NATS. It holds its sessions within 8 s". The only exception there is that the others are all impaired. Here the other backend is ready.

**Steps.** Three balancers, two backends. One balancer and one backend are cut from the rest, the ledger and NATS. Phones still reach that balancer, which says `degraded`. The dispatcher gets `revoked`. 20 s later the driver uses a named service.

**Expected:** held or refused. **Got:** both the old session and a new one reach the service.

**How often.** Every run. Never if the balancer still hears the rest. **a895c637 has it too**. A router that prefers `ready` balancers hides it only if it reaches one: a zone's own router, or a plain check for 200, does not.

**Cause.** `Heartbeat::hear_answer` (homing-fleet/src/worker/heartbeat.rs) takes the count of others from any balancer that `is_fit()`, which includes one with no quorum. `Members::totals` counts only workers that it reaches directly. So `others.workers` is 0, and `Courier::is_another_well` (homing-courier/src/server/vetting.rs) reads "I hear nobody" as "all are impaired". See also `cut_off_region_serves_a_revoked_driver`.

**Fix.** A balancer with no quorum [reports an outage only while it reaches every worker that it knows of](../knowing-who-is-revoked.md).

**Tests.** The case of this name, and `a_balancer_with_no_quorum_speaks_for_the_fleet_only_while_it_reaches_every_worker`.

**Cost.** A fleet that loses its quorum, a backend's machine and the ledger together holds its sessions until one of them returns.
