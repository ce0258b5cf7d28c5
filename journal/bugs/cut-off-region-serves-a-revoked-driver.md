# A region that is cut from the shared ledger and NATS takes that for an outage, and serves a revoked driver for as long as the cut lasts

**Found by** the independent test of the fixes to the fleet and to revocations.

**Kind:** security. **It takes** one ordinary fault.

**Promise.** Two regions have one roll for revocations. docs/dispatch.md, of a backend named in `lapsed`: "One that is cut off holds its traffic by itself".

**Steps.** Two fleets share a ledger, a store, a token key and NATS. The east loses the ledger and NATS. The west stays ready, and answers `revoked`. 20 s later the driver uses a named service in the east.

**Expected:** held or refused. **Got:** both the old session and a new one reach the service.

**How often.** Every run. Never if the east keeps NATS. **a895c637:** has it too.

**Cause.** `Courier::is_another_well` (homing-courier/src/server/vetting.rs) asks only this region's balancers, which know nothing of the other's backends. `Word::hear_balancers` (homing-dispatch/src/lease/word.rs) concludes that "nobody can commit a revocation". No router can hide this, unlike `cut_off_zone_serves_a_revoked_driver`.

**Fix.** Heartbeats over NATS name their fleet. A backend that knows of another region and has lost NATS takes no report of an outage. One that keeps a NATS server of its own goes on, and [no fix can be had for that](../knowing-who-is-revoked.md#two-regions).

**Tests.** The case of this name, and `a_region_serves_through_an_outage_unless_it_has_lost_nats_too`.

**Cost.** With two regions, an outage of both the ledger and NATS holds named services too.

**Later.** What was left of this ended when [one plain lease](../one-plain-lease.md) replaced the guess between an outage and a cut.
