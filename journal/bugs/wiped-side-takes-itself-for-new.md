# The side of a cut that has every seed and loses every disk resets living sessions

Status: open

The work on [the fleet's remembered size](../size-of-the-fleet.md) found it. The only seed and one backend started with empty disks behind a cut, and reset phones that crossed over from the larger side.

**Cause.** Those nodes have the same disks and settings as a new fleet, and hear every balancer that they know of. So they count the silence of the backends that phones' IDs name.

**Test.** `faults/run wiped-side-takes-itself-for-new` shows it.
