# After a balancer's crash, replacing the survivor left dispatch `unknown`

Status: fixed

The independent test of the core found this regression of [an earlier fix](draining-balancer-stands-in-for-a-backend.md), in four runs of four. No backend was lost, and nothing was cut.

**Cause.** The successor never learned the crashed balancer's address, and kept one vote for it. It took that vote for both a lost balancer's and a lost backend's, and passed it on as a backend's.

**Fix.** The votes of unseen balancers and of unseen backends are kept apart (`homing-fleet/src/balancer/footing/absent.rs`), and only a backend's can make the count short.
While a backend is absent, an unseen balancer is passed on as a balancer, by name, and no new one stands in for it. Otherwise it is not passed on.
So balancers that have lost their disks no longer [forget a zone](cut-off-zone-outlasts-revocation.md) at their next rolling restart.

**Test.** `a_crashed_balancer_is_no_lost_backend_to_a_successor`, `a_successor_does_not_pass_a_crashed_balancer_on_as_a_backend`, `new_balancers_stand_in_for_none_beyond_a_cut`,
`balancers_that_lost_their_disks_miss_a_zone_until_it_is_back_or_long_gone`, and the case `wiped-balancers-forget-a-zone`.

**Cost.** The successor cannot tell the crashed balancer from one beyond a cut. If a backend falls silent in its first ten minutes, answers are `unknown` for the rest of them.
If every balancer is restarted or replaced meanwhile, [verdicts can stop too, and `unknown` need never lapse](crashed-balancer-is-passed-on.md). `homing forget-absent` ends that.

**What failed.** Passing the vote on as a backend's while a backend is absent. Random restarts during a cut then gave false counts in some runs that had had none.

**Since then.** Dispatch no longer reads the balancers' count. Its roll is the backends that hold [a lease](../leases.md) in the ledger.
