# After every disk is lost, a flood of junk delays the resets of old sessions

Status: open

It is the cost of [an earlier fix](junk-uses-up-the-epoch-search.md). With 400 made-up IDs just ahead of each of its packets, an old phone got no close in 25 s.

**Cause.** A balancer searches for the keys of 100 unknown IDs in each 100 ms, in the order in which they come (`homing-fleet/src/balancer/lost_epoch.rs`).

**Test.** `faults/run junk-delays-the-epoch-search` shows it.
