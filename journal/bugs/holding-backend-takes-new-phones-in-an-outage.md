# In an outage of the ledger, a backend that admits nobody gets its full share of new phones, and keeps them, while another serves

**Found by** the independent test of the fixes to the fleet and to revocations.

**Kind:** broken promise, a regression of e553a322. **It takes** two ordinary faults.

**Promise.** A ledger outage stops no session, update or ping. docs/dispatch.md: "while the ledger is down, keep at least one backend running".

**Steps.** Two backends with no `[dispatch]`. The ledger is killed. One backend is killed, and started again as its supervisor would. 20 new phones dial.

**Expected:** the backend that kept running serves them. **Got:** about half (11 and 9 of 20) have no ping answered in 35 s.

**How often.** Every run. If the dead backend stays down, all are served. **a895c637 does not have it,** since there such a backend admitted everybody.

**Cause.** A backend that holds and one that serves through the outage are both just `Impaired`, so `Member::offer` (homing-fleet/src/balancer/offer.rs) ranks them alike. `Comparison::look` (homing-courier/src/standing.rs) and `shed_sessions` send phones away only if others are ready. Placement favours workers under their share, so in a loaded fleet the restarted one should get more than its share. `CourierService::serve` (homing-cli/src/node/courier.rs) closes an unvetted session after 5 s only with `[dispatch]`, so without it the phone never dials again.

**Fix.** A heartbeat says whether its backend holds. Balancers place sessions there last, and tell it that those which still admit sessions are ready, so it empties by the usual rule. A new session that has waited 5 s is closed with or without `[dispatch]`, for the sake of released balancers.

**Tests.** The case of this name, and `a_backend_that_holds_gives_its_phones_to_impaired_ones`.

**Cost.** A byte in each heartbeat.
