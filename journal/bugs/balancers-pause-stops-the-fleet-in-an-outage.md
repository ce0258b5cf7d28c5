# In an outage of the ledger, 20 s with no balancer's answer stops every session until the ledger returns

**Found by** the independent test of the fixes to the fleet and to revocations.

**Kind:** broken promise, a regression of e553a322. **It takes** two ordinary faults.

**Promise.** A ledger outage stops no session, update or ping. P3: a balancer may be "paused or cut off for any time". The rule: "While no backend reaches the ledger, those that were caught up go on". (docs/dispatch.md now says "After 10 s with neither word nor such a report, it must catch up", which narrows all three.)

**Steps.** One balancer, two backends with NATS. The ledger is killed, and pings go on. The balancer is paused for 20 s, and resumed. Both backends ran and heard each other by NATS throughout.

**Expected:** service resumes. **Got:** neither the old phone nor a new one gets a ping answered in 30 s, and nothing but the ledger's return can end that.

**How often.** Every run. Never with a pause of 2 s. **a895c637 does not have it.**

**Cause.** crates/homing-dispatch/src/lease/word.rs, `hear_balancers`: the report of an outage counts only while `sure_at` is under `UNMISSED` (10 s) old. Without the balancers' answers, `serves_until` passes after 3 + 4 s. `Agent::heartbeat` then says `caught_up: false`, so the backends stop renewing each other's `sure_at` too. Once all have expired, none can be the first to serve. By reading, that is about 17 s with NATS, and 13 s without it or for a lone backend. A network failure that takes both the ledger and the balancers, and heals for the balancers first, does the same to a fleet of any size.

**Fix.** Balancers [say for how long nobody has read the ledger](../knowing-who-is-revoked.md), so one answer covers any gap before it.

**Tests.** The case of this name, and the stories in dispatch's `tests/outages.rs`.

**Cost.** A few bytes in each heartbeat.
