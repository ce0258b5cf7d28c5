# A balancer that no other node answers gives no close for a dead process

Status: open

The manual listed it as a limit, though it breaks a promise. Variations of a dense seed found it. P2 asks only for a serving balancer, but with the
other balancers paused a killed backend's phones get no reset. Old dense seeds with late resets (3329325, 5212927) have no recorded fix, and no longer
draw the same scenarios.

**Cause.** The balancer cannot tell the closed port from a firewall of its own that rejects (`homing-fleet/src/balancer/verdict.rs`). [One
verdict](../one-verdict.md) has the reasons.

**Test.** `faults/run lone-balancer-trusts-no-closed-port` shows it.
