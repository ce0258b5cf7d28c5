# After every disk is lost, a flood of junk delays the resets of old sessions

Status: partly fixed

It was the cost of [an earlier fix](junk-uses-up-the-epoch-search.md). With 400 made-up IDs just ahead of each of its packets, an old phone got no close in 25 s.

**Cause.** A balancer searched for the keys of 100 unknown IDs in each 100 ms, in the order in which they came (`homing-fleet/src/balancer/lost_epoch.rs`).

**Fix.** It remembers the unknown IDs in a table of fixed size. One that proved to be junk is not searched for again, so a replayed flood soon costs nothing. Another 100 searches are kept for IDs that come
a second time, as a phone's does, so a flood of ever new IDs cannot use them.

**What is left.** A flood that sends each new ID twice looks just like old phones. Only a search of about 10 µs tells them apart, so any budget short of a whole core for each 100,000 packets a second can be used up.
Ranking IDs by how often they have come was considered, but an attacker can repeat as often as a phone does.

**Tests.** `faults/run junk-delays-the-epoch-search`, and `junk_just_ahead_of_each_of_a_phones_packets_does_not_keep_it_waiting` in homing-fleet. `faults/run repeated-junk-delays-the-epoch-search` passes, since a balancer that keeps up with its work makes ten times as many searches.

**Cost.** Junk can take 20% of a core, or 2% under overload, and the table takes 256 KB while a search runs.
