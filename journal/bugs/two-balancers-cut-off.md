# Two balancers that are cut off together stay ready, and drop all their traffic

Status: fixed

The independent test of the fleet found it. Two of five balancers lost every other node. `/ready` gave 200 in 16 of 16 checks over 40 s, and none of
their ten phones was served.

**Cause.** A balancer is isolated only if it hears no node, and the other balancer counts (`homing-fleet/src/balancer/mod.rs`). The larger side
signals a partition only if a worker fell silent too (`with_a_backend` in `peers.rs`).

**Fix.** A balancer that reaches no worker for 3 s stands aside, if a ready balancer hears one or it hears too little of the fleet to know (`homing-fleet/src/balancer/readiness.rs`).

**Test.** `two_balancers_that_are_cut_off_together_stand_aside`, and `faults/run two-balancers-cut-off`. The opposite is `balancers_whose_backends_have_all_died_stay_to_reset_their_phones`.

**Cost.** If half of the balancers fall silent with every backend, the rest are unready until some node returns. They could neither route nor judge.
