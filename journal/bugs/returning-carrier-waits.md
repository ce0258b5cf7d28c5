# When a carrier's phones all return at once, their moves wait for seconds

Status: open

The simulator found it: about 3,400 handovers break P8, and a few sessions go unanswered, against P4. At the target scale, losing a third of the fleet
also left 26 and 54 sessions unanswered, which was not traced.

**Cause.** Returning sessions wait for a turn at their worker, with no answer meanwhile. [Returns before newcomers](../returns-before-newcomers.md)
has the design.

**Test.** `faults/run returning-carrier-waits` shows it.

## What was tried

The returns come faster than the links can carry their challenges, so a queue forms either at the worker or in the link. These are from seed 1, in ms.

| Change | Returning phones' p99 | Bystanders' p99.9 | Against P8; P4 |
|---|--:|--:|---|
| None | 2,118 | 206 | 3,383; 4 |
| A returning session never waits for a turn | 2,652 | 1,789 | 4,037; 0 |
| A full fleet's moves repeat as usual while its queue is under 64 ms | 3,725 | 370 | 3,561; 48 |

Each made the returning phones slower, and the bystanders too. Neither was kept.
