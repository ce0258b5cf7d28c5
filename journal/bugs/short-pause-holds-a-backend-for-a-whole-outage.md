# A pause of 7.5 s early in an outage of the ledger holds a backend's sessions for the whole outage, and they are never moved

**Found by** the independent test of the fixes to the fleet and to revocations.

**Kind:** broken promise, a regression of e553a322. **It takes** two ordinary faults.

**Promise.** A ledger outage stops no session, update or ping. P3: an owner may be paused for 8 s. The rule: "While no backend reaches the ledger, those that were caught up go on".

**Steps.** Two backends with no `[dispatch]`. The ledger is cut from both. 3 s later the phone's backend is paused for 7.5 s.

**Expected:** its ping is answered, there or on the other backend, which serves. **Got:** no answer in 35 s.

**How often.** Every run. Never when the same pause begins 12 s into the outage. **a895c637 does not have it.**

**Cause.** crates/homing-dispatch/src/lease/word.rs. The others look well for `IN_TOUCH` (5 s), and a report of an outage counts only within `UNMISSED` (10 s) of the last read. A backend that misses seconds 5 to 10, by a pause or a cut from its balancers, never takes one again. Without NATS (no table, or down too) no peer can catch it up. `Comparison::look` in homing-courier/src/standing.rs sends phones away only to *ready* backends, and in an outage there are none.

**Fix.** That of [the balancers' pause](balancers-pause-stops-the-fleet-in-an-outage.md).

**Tests.** The case of this name, and the planted fault `PauseCountsAsAMissedRead`.

**Cost.** None.
