# A restart of every balancer just after `homing forget-absent` undoes it

Status: fixed

It was found by [making a loosened test strict again](checks-with-holes.md). Every balancer restarted a second after it had been told, and a later loss then got no verdict.

**Cause.** A worker takes a lower count of the fleet only after two beats, so that one stale heartbeat cannot shrink it. Until then it gives the old count to balancers that start.

**Fix.** The command returns only once the workers have had that time, 3 s. The rule for workers stays, since it is what keeps a cut-off side from shrinking its count.

**Test.** `replaying_the_ids_of_forgotten_workers_undoes_no_majority` restarts the balancers after just that wait, and fails with one of a second.
