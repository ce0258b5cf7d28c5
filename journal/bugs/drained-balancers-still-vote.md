# After a scale-down and a restart, the key never rotates and lost backends are never declared dead

Status: open

The independent test of the fleet found it. Four of six balancers were drained and switched off, and the other two restarted. `homing status` exited
with 0, but `homing keys rotate` refused, and a lost backend's phones had no close in 35 s.

**Cause.** The state file holds drained peers too (`homing-fleet/src/balancer/peers.rs`). After a restart each is a silent vote, and only a balancer
with a majority writes peers off.

**A fix to try.** Leave peers that have left out of the state file.

**Test.** `faults/run drained-balancers-still-vote` shows it.
