# Nodes with empty disks take themselves for a new fleet, and a ready balancer drops valid IDs

Status: fixed

The simulator found it, at dense seed 303320433 of release 0.2, which is kept as a scenario file. One balancer loses its disk and the other is cut
off, while a new balancer and a wiped backend start. IDs are dropped for 9 to 12 ms, against P4.

**Cause.** Readiness trusts a peer that started from nothing, before the backend that knows the epoch is heard. Waiting for one heartbeat would mend
the seed but not its kind.

**Fix.** Such a fleet cannot know that it is not new, but it need not. A balancer [searches for the key of an unknown ID](junk-uses-up-the-epoch-search.md) from its first packet on, where it used to wait
for 600 ms, and routes the packet that it searched for.

**Test.** `faults/run new-fleet-drops-valid-ids` plays the scenario with 401 seeds.
