# After a scale-down and a restart, the key never rotates and lost backends are never declared dead

Status: fixed

The independent test of the fleet found it. Four of six balancers were drained and switched off, and the other two restarted. `homing status` exited
with 0, but `homing keys rotate` refused, and a lost backend's phones had no close in 35 s.

**Cause.** The state file holds drained peers too (`homing-fleet/src/balancer/peers.rs`). After a restart each is a silent vote, and only a balancer
with a majority writes peers off.

**Fix.** A balancer that has drained is marked so in the state file, and has no vote after a restart. A silent one stays in it, since it may be running beyond a cut.

**Test.** `drained_balancers_have_no_vote_after_the_others_restart`, and `faults/run drained-balancers-still-vote`.

**What is left.** A balancer that is listed in `fleet.balancers` has a vote with any balancer that did not see it drain, because the list says that it should be running.
