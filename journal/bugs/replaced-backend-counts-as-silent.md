# A backend that had drained and been replaced counted as silent, and blocked verdicts

Status: fixed

The independent review of the fleet's fixes found it. Release 0.2 did not have it. With one of three listed balancers off, the only backend was replaced. A pause of the new one made both balancers unready, and its loss got no verdict.

**Cause.** A balancer that hears no backend counts those that lately ended, since they may have started again beyond a cut. It did so even for one that had left for good.

**Fix.** Each new machine takes the place of one backend that has said goodbye, within ten minutes and in either order. That one no longer counts (`homing-fleet/src/balancer/footing/turnover.rs`).

**Test.** `a_backend_that_drained_and_was_replaced_does_not_count_as_silent`. The opposite is `a_side_with_no_worker_counts_the_backends_that_may_have_started_again_beyond_the_cut`.
