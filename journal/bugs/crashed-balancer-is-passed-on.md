# A crashed balancer is passed on to later successors, so answers and verdicts stop

Status: fixed

The independent test of the counts found this regression of [an earlier fix](crashed-balancer-leaves-answers-unknown.md), in three runs of three.
A balancer is killed, the others are replaced by ones that do not list it, a backend's machine vanishes, and every balancer is then restarted or replaced.
Answers stay `unknown`. Where no majority is left, a second lost backend gets no verdict either, which lasted 580 s in one run.
With two balancers and two backends, `unknown` does not lapse: it lasted for all of the 700 s watched, and for 1,300 s on a virtual clock.
`homing forget-absent` ends it.

**Cause.** While a backend is absent, a balancer passes on the balancers that it knows only by name (`balancers_to_pass_on` in `homing-fleet/src/balancer/footing/absent.rs`).
No successor can learn such a balancer's address and find its port closed. So each needs a majority against it and the lost backends, and the ten minutes begin only once it has one.

**What failed.** Passing the balancer on only for backends that were unseen together with it. On a virtual clock, answers then returned in 8 s.
But the successor sees just the same when a cut takes the balancer first and a backend later, and there the count left out a running backend after 8 s.
That is a wrong answer, and so worse than `unknown`. Undoing the earlier fix would bring wrong answers back too.

**Not tried.** Only the first balancers saw the port closed. They could hand their successors the address, which needs a rule for when that is forgotten.

**Test.** The case `crashed-balancer-is-passed-on` is expected to fail. `successors_miss_a_backend_that_follows_an_unknown_balancer_beyond_a_cut` fails with the attempt above.

**Since then.** Dispatch no longer reads the balancers' count. Its roll is the backends that hold [a lease](../leases.md) in the ledger, so no balancer's history can make an answer `unknown`. Verdicts rest on the stated quorum.
