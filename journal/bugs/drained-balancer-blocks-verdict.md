# A balancer that has drained and gone blocks the verdict on lost backends

Status: fixed

The independent test of the fleet found it. One of three balancers was drained and switched off, and then three of four backends were lost in silence.
Their stock phones had no close in 35 s.

**Cause.** `are_all_accounted_for` (`homing-fleet/src/balancer/peers.rs`) accepts a peer only if it is heard or its port is reported closed. It
ignores that the peer said that it was stopping.

**Fix.** A balancer that has drained is taken not to be running once a fit balancer has watched its silence for 12 s, unless it is listed or another node has heard it since.

**Rejected.** Trusting the drain at once, or for a listed balancer. A drain is also how every restart begins. If a cut falls then, the balancer returns on the far side and serves the very backends
that would be condemned. One that is unlisted and has stayed away is no likelier to start there than a new one. For a listed one, the operator takes it off the list or runs `homing forget-absent`.

**Test.** `a_balancer_that_has_drained_and_stayed_away_blocks_no_verdict`, and `faults/run drained-balancer-blocks-verdict`. The opposite is
`a_drained_balancer_that_may_have_started_behind_a_cut_is_not_taken_for_gone`.
