# A balancer that has drained and gone blocks the verdict on lost backends

Status: open

The independent test of the fleet found it. One of three balancers was drained and switched off, and then three of four backends were lost in silence.
Their stock phones had no close in 35 s.

**Cause.** `are_all_accounted_for` (`homing-fleet/src/balancer/peers.rs`) accepts a peer only if it is heard or its port is reported closed. It
ignores that the peer said that it was stopping.

**A fix to try.** Count a peer that has drained as accounted for.

**Test.** `faults/run drained-balancer-blocks-verdict` shows it.
