# Balancers that were replaced while another was lost counted as silent

Status: fixed

The independent test of the fleet's fixes found this regression. Five nodes of six were heard, and yet no key rotated and no verdict came.

**Cause.** While a balancer is lost, a new one goes by a remembered count. It added every balancer that the count did not name, and took off none that had drained.

**Fix.** A new balancer takes the place of one that the count names and that has drained (`homing-fleet/src/balancer/peers.rs`). Every node passes on which those are, until the next firsthand count.
A drained balancer still counts for the far side of a cut, at those that saw it drain and at their peers.

**Rejected.** Taking off only the drains that a balancer has seen itself. The third generation of successors has seen none of them.

**Test.** `balancers_that_are_replaced_while_one_is_lost_do_not_count_as_silent`, and the two tests after it in `homing-fleet/tests/fleet/successors.rs`.

**Cost.** A heartbeat grows by one byte, and by up to 19 while such drains are passed on.
