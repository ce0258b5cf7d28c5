# Two balancers that are cut off together stay ready, and drop all their traffic

Status: open

The independent test of the fleet found it. Two of five balancers lost every other node. `/ready` gave 200 in 16 of 16 checks over 40 s, and none of
their ten phones was served.

**Cause.** A balancer is isolated only if it hears no node, and the other balancer counts (`homing-fleet/src/balancer/mod.rs`). The larger side
signals a partition only if a worker fell silent too (`with_a_backend` in `peers.rs`).

**A fix to try.** Be unready when no worker can be reached, directly or by a relay, or signal whenever a balancer goes missing.

**Test.** `faults/run two-balancers-cut-off` shows it.
