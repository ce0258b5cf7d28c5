# When a cut shifted after ten minutes, the side that had been the larger ended living sessions

Status: fixed

It is what remained of [an earlier bug](cut-shifts-without-restart.md). In the simulator, three nodes of seven were cut off, and a backend joined them after 640 s. Its sessions ended.

**Cause.** The votes of nodes that were given up in silence lapsed after ten minutes, so three nodes of seven passed for three of four.

**Fix.** No vote lapses while a balancer is lost (`homing-fleet/src/balancer/footing/absent.rs`). That balancer's own vote ends only with a drain, a closed port or `homing forget-absent`.
A backend that is cut off with no balancer serves nobody, so its vote still lapses. It has to, or a fleet's whole history would outvote it at the first loss of a zone.

**Test.** `no_vote_lapses_while_a_balancer_is_lost`, and `faults/run cut-shifts-after-ten-minutes`. That case used to count every ended session, including those that the side which is now the larger may end.
It now reads the verdicts. `nodes_that_were_given_up_lose_their_votes_after_ten_minutes` is the opposite, and now loses its balancer after the ten minutes.

**Cost.** A balancer whose machine is lost for good stays `missing` until an operator runs `homing forget-absent`, and `homing status` says so. Until then, backends that are lost in silence and never return add up.
When they reach half of the fleet, verdicts on silence and rotations wait.
