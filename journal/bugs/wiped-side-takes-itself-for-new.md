# The side of a cut that has every seed and loses every disk resets living sessions

Status: partly fixed

The work on [the fleet's remembered size](../size-of-the-fleet.md) found it. The only seed and one backend started with empty disks behind a cut, and reset phones that crossed over from the larger side.

**Cause.** Those nodes have the same disks and settings as a new fleet, and hear every balancer that they know of. So they count the silence of the backends that phones' IDs name.

**No rule can tell the two apart.** A whole fleet that has lost every disk and some machines gets the same packets. One run needs resets and the other forbids them, so the fix ends no living session.

**Fix.** A count that begins with no memory and no `new-fleet` file is marked as blank for its first 200 s. A balancer that joins under such a count gives no verdict on the silence of a worker that only phones name,
until it restarts or `homing forget-absent` is run. A closed port, or a new process at the worker's address, still brings the reset.

A side that kept a count also took new balancers for the ones that it names (dense seed 902020513). If the count is recent, or no worker is heard, a balancer must now know every one by name.
A draining balancer leaves the count at once, since a successor might never see it stop.

**What is left.** The mark must lapse, or every fleet that began without that file would carry it for ever. So balancers that restart over 200 s into such a cut trust their disks, and condemn.

**Test.** `faults/run wiped-side-takes-itself-for-new`, `a_side_that_has_every_seed_and_loses_every_disk_resets_no_stranger` and `new_balancers_stand_in_for_none_that_was_lately_counted`.
`faults/run wiped-side-restarts-late` shows what is left.

**Cost.** After every disk is lost, the stock phones of a machine that is gone get no close until `homing forget-absent` is run (`faults/run wiped-fleet-resets-no-stranger`). The wiped side of a cut stays ready, and drops the other side's packets.
