# The side of a cut that has every seed and loses every disk resets living sessions

Status: fixed

The work on [the fleet's remembered size](../size-of-the-fleet.md) found it. The only seed and one backend started with empty disks behind a cut, and reset phones that crossed over from the larger side.

**Cause.** Those nodes have the same disks and settings as a new fleet, and hear every balancer that they know of. So they count the silence of the backends that phones' IDs name.

**No rule can tell the two apart.** A whole fleet that has lost every disk and some machines gets the same packets. One run needs resets and the other forbids them, so the fix ends no living session.

**Fix.** A balancer [judges only the incarnations that its side has heard](../whom-a-new-balancer-judges.md), until `homing forget-absent` is run. A closed port, or a new process at the worker's address, still brings the reset.

A side that kept a count also took new balancers for the ones that it names (dense seed 902020513). If the count is recent, or no worker is heard, a balancer must now know every one by name.
A draining balancer leaves the count at once, since a successor might never see it stop.

**Tried.** Marking a count that began with no memory as blank. The mark had to lapse, or most fleets would have carried it for ever, so balancers that restarted over 200 s into such a cut condemned.

**Test.** `faults/run wiped-side-takes-itself-for-new wiped-side-restarts-late`, `a_side_that_has_every_seed_and_loses_every_disk_resets_no_stranger` and `new_balancers_stand_in_for_none_that_was_lately_counted`.

**Cost.** After every disk is lost, the stock phones of a machine that is gone get no close until `homing forget-absent` is run (`faults/run wiped-fleet-resets-no-stranger`). A side of a cut that has lost every disk stays ready, and drops the other side's packets.
