# Balancers that start beside a silent one reset no phone of a backend that they have not heard

Status: open

It is the cost of [an earlier fix](old-zone-late-phones.md). No balancer ran for 15 s, and a backend and one balancer of three were lost. That backend's phones got no close.

**Cause.** A count from state files may be old, so the silent balancer and the backend may be part of a larger side beyond a cut. `homing forget-absent` says that they are not.

**Test.** `faults/run survivors-reset-no-stranger` shows it.
