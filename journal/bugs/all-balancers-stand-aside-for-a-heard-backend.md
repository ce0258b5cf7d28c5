# With one listed balancer switched off, a pause of the only backend made every balancer unready

Status: fixed

An independent test of the fleet found it. Release 0.2 did not have it. Two of three balancers ran, and both were `isolated` from 4 s into a pause of 7 s.

**Cause.** A balancer that heard no worker and missed a balancer stood aside for any silent worker, even one that it was about to judge (`homing-fleet/src/balancer/readiness.rs`).

**Fix.** It stands aside only for a worker on which it can give no verdict.

**Test.** `a_majority_of_balancers_stays_through_a_pause_of_the_only_backend`.
