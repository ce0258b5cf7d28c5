# Balancers that start beside a silent one reset no phone of a backend that they have not heard

Status: fixed

**Since the redesign.** No node counts the fleet any more. With [the stated quorum](../quorum.md), a balancer judges any worker that an ID names. What follows describes the design before it.

It is the cost of [an earlier fix](old-zone-late-phones.md). No balancer ran for 15 s, and a backend and one balancer of three were lost. That backend's phones got no close.

**Cause.** A count from state files may be old, so the silent balancer and the backend may be part of a larger side beyond a cut. `homing forget-absent` says that they are not.

**Proof.** Take a second run in which the silent balancer never stopped, and new backends joined it and the lost backend beyond a cut. The others have the same disks and get the same packets in both, phones' included.
A reset in the first run is therefore a reset in the second, where it ends living sessions on the larger side.

**Test.** `faults/run survivors-reset-no-stranger` shows it.
