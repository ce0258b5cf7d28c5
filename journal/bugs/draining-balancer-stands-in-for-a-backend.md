# A rolling restart of balancers during a cut dropped a backend from the fleet's size

Status: fixed

The independent test of the balancers' counts found this regression. The balancers get SIGTERM one by one during a cut, and keep their disks. With equal halves a living backend was declared dead, in five runs of five, where release 0.2 ended no session in three. With one zone cut off, `offline`, `revoked` and `backends` were false.

**Cause.** A balancer that has just started holds the votes that it knows against a remembered count. A draining balancer had a vote but was not in the count, so it made up for a backend beyond the cut.
Random restarts during a cut showed the same mistake twice more. A balancer that had crashed was named by the count but left out of its size, and a newcomer gave it a vote.
And a balancer took the list of workers on its disk for that of a later count, which had one more balancer and one backend fewer. A restarted backend then made up for the one beyond the cut.

**Fix.** No balancer's vote passes for a backend's. A count's size is its backends and all the balancers that it names, one that is still draining is added to it, and counts are matched by their backends (`balancer/footing.rs`, `peers.rs` and `floor.rs` in `homing-fleet`).

**Test.** `homing-fleet/tests/fleet/counts.rs`, and the case `rolling-restart-forgets-a-zone`.

**Cost.** A crashed balancer stays in the size for as long as it is named, which is ten minutes if it is not listed. A balancer that starts meanwhile with an empty disk, and does not learn its address, counts it as lost.
That once [made answers `unknown`](crashed-balancer-leaves-answers-unknown.md).

**What failed.** Having a restarted backend say that it is uncounted, until it has had two counts, changed nothing.
