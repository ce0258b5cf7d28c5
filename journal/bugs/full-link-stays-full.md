# A link whose queue has filled stays full for up to 14 s after the cause

Status: open

The simulator found it. The goal is 6 s, and moves that wait in the queue break P4 and P8. The published scenario fills on one seed in five, so the
case raises its attack from 450 to 1,200 packets a second.

**Cause.** Phones that have not heard that the fleet is full send about 13 packets for each ping. [Clearing a full link](../clearing-a-full-link.md)
has what was tried.

**Test.** `faults/run full-link-stays-full` shows it.
