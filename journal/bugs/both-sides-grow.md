# Backends that are added to the smaller side of a cut give it a majority, and living sessions end

Status: open

The independent test of [the fleet's remembered size](../size-of-the-fleet.md) found it, on real processes. Release 0.2 has it too. In a fleet of 2 balancers and 3 backends, one of each was cut off.
Three backends were added to the larger side, and then two to the zone. Each side condemned the other, and at the heal all 16 sessions that had never used the zone ended.

**Cause.** A node that joins during a cut has a vote at once (`homing-fleet/src/balancer/footing.rs`), so 2 of 5 becomes 4 of 7.

**A fix to try.** Give no vote to a node that joins while the balancer has no majority, until it has one without that node. Adding nodes is also how a fleet recovers from
the loss of half, so that would need an operator's word.

**Test.** None in the project. The steps above show it in about 35 s.
