# During an upgrade, a balancer that heard all but one node had no majority

Status: fixed

The independent test of the fleet's fixes found this regression. With backends of release 0.2 and one balancer lost, a balancer that had just started rotated no key and gave no verdict.

**Cause.** A worker says which count included it, and one that names no recent count is added to the remembered size. A worker of 0.2 says nothing, so each was counted twice.

**Fix.** Such a worker is taken to be in the count, unless the balancer has seen it start since a count last came firsthand (`homing-fleet/src/balancer/hearing.rs`, `floor.rs`).
A recent count from another balancer now also bears out the one in the state file.

**Test.** `homing-fleet/tests/fleet/upgrades.rs`.

**Cost.** Until the backends are upgraded, one of 0.2 can be counted in place of one beyond a cut. That needs a balancer that has lost its disk and does not yet know the fleet, and that either misses the backend's start or
had its last firsthand count under 3 s before.
