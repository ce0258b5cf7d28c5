# When a carrier's phones all return at once, their moves wait for seconds

Status: open

The simulator found it: about 3,400 handovers break P8, and a few sessions go unanswered, against P4. At the target scale, losing a third of the fleet
also left 26 and 54 sessions unanswered, which was not traced.

**Cause.** Returning sessions wait for a turn at their worker, with no answer meanwhile. [Returns before newcomers](../returns-before-newcomers.md)
has the design.

**Test.** `faults/run returning-carrier-waits` shows it.
