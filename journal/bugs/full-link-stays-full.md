# A link whose queue has filled stays full for up to 14 s after the cause

Status: open

The simulator found it. The goal is 6 s, and moves that wait in the queue break P4 and P8. The published scenario fills on one seed in five, so the
case raises its attack from 450 to 1,200 packets a second.

**Cause.** Phones that have not heard that the fleet is full send about 13 packets for each ping. When the attack ends nearly all have heard, but the link is still offered about 3,500 packets
a second for its 2,400. Only a third are messages and their acknowledgements. The rest are follow-ups for P2 (600), challenges and their responses (1,100) and probes (600).

**Test.** `faults/run full-link-stays-full` shows it.

## What was tried

[Clearing a full link](../clearing-a-full-link.md) has the earlier attempts. These are the seconds to clear, on two or three seeds.

| Change | Seconds |
|---|---|
| None | 13.7 to 13.9 |
| Behind a queue of 100 ms, or of 500, the worker's answers take turns too | It never clears |
| A full fleet's phones wait at least 4 s before they repeat | 12.0 to 13.0 |
| A: no further ports behind a queue of 256 ms | 11.3 to 12.0 |
| B: no follow-ups behind that queue | 9.0 to 9.5 |
| A and B | 7.9 to 8.2 |
| A, B from 64 ms on, and waits of six times the queue | 7.1 to 7.5 |
| No follow-ups of repeats in a full fleet, on one seed | 11.9 |
| No further ports for three rounds behind a long queue, on one seed | 13.3 |

None meets the goal, and none was kept. B gives up P2's bound, and A gives up the way round a dead balancer. A phone believes the news of a queue for 30 s, so both would
outlast the queue for a phone whose node has died.

[Answering follow-ups](overload-outlasts-its-cause.md#follow-ups-that-drew-no-answer) does not help here: it gives 13.5 s.
