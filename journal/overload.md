# A saturated link, and what keeps it so

## The problem

On real machines, once a link saturated, the fleet's traffic rose three to five times and stayed up long after the cause had gone.

## The model

A throwaway patch to the deterministic engine put one first-in, first-out queue in front of each balancer, for all that reaches it
from either side, and counted every packet by its frames. The load was a hundredth of Pelican, with photos every 2 hours, and the
figures are scaled back up. The links carry 2,400,000 packets a second in all. Steady traffic is 1,450,000, the attack makes it
2,300,000, and the storm 2,900,000. The attack ends at 39 s.

| Thousands of packets a second | Steady | Storm under attack | The attack's last seconds, with a 1 s queue |
|---|---|---|---|
| Up: location reports and their repeats | 201 | 201 | 717 |
| Up: bare pings | 0 | 0 | 2,013 |
| Up: the attack | 0 | 500 | 500 |
| Up: all else | 528 | 886 | 806 |
| Down, as far as the queue let questions through | 716 | 1,336 | 1,044 |

We had blamed the backends' probes. It is the phones. A client sent a ping 900 ms after any unanswered packet, for a dead backend's
reset to answer. That ping was itself an unanswered packet, with probes and a ping of its own.

## What we tried

Seconds from the attack's end until the traffic is back to normal, by the length of the queue. One run each.

| Change | 100 ms | 300 ms | 1 s | Kept |
|---|---|---|---|---|
| None | 8 | 23 | Not in 70; 195 handovers unfinished | |
| No follow-up at all | | | Not in 30; none unfinished | No: it breaks P2 |
| The follow-up is padding, which draws no answer | 8 | 17 | Not in 30; none unfinished | Yes |
| And no copies of a move's later packets, and a slow round trip remembered across a move | 8 | 11 | 26 | In part. Remembering the round trip took the p99.9 past 200 ms on leaving a slow Wi-Fi |
| Today | 8 | 17 | Not in 90; 1 unfinished | |
| Today's, and no follow-up on a path slower than 900 ms (half the phones) | | | 44 | No: it breaks P2 on such paths |

With the pings still in place, these changed nothing or made it worse: a fourfold back-off, one probe in place of two, and a timeout
of at least the last round trip.

## What failed

A fix for outages capped the probe timeout at three times the least round trip ever seen. With a standing queue every packet then
timed out, for ever: 3,500,000 packets a second, and 341 handovers unfinished. We found it only because we measured again. The cap
now goes by the least sample of the last two round trips.

## What is left

A link with a queue of 1 s each way, 60% full in normal times, stays full. On a 2 s round trip a move takes some 25 packets, and each
location report is followed up. Nothing sheds load across sessions, because the extra packets are the phones', and a balancer could
drop them only after they had crossed the link. So the manual asks for short queues.
