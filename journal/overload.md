# A saturated link, and what keeps it so

## The problem

On real machines, once a link saturated, the fleet's traffic rose three to five times and stayed up long after the cause had gone.

## The model

The first model was a throwaway patch to the deterministic engine, and is now the scenario key `fleet.links.bottleneck`. It put one first-in, first-out queue in front of each balancer, for all that reaches it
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
| Those that were kept | 8 | 17 | Not in 90; 1 unfinished | |
| The same, and no follow-up on a path slower than 900 ms (half the phones) | | | 44 | No: it breaks P2 on such paths |

With the pings still in place, these changed nothing or made it worse: a fourfold back-off, one probe in place of two, and a timeout
of at least the last round trip.

## What failed

A fix for outages capped the probe timeout at three times the least round trip ever seen. With a standing queue every packet then
timed out, for ever: 3,500,000 packets a second, and 341 handovers unfinished. We found it only because we measured again. The cap
now goes by the least sample of the last two round trips.

## The second round: a move's own packets

A trace of one hard move at a round trip of 2 s showed about 45 datagrams, where a quick one takes 9. The phone retried five times before any answer could come, and
probed besides. Each retry drew a challenge, each challenge two responses and a ping, and each ping an acknowledgement and a follow-up.

These are from `scenarios/deterministic/saturated-link.toml`, a thousandth of Pelican. The figure is the seconds from the attack's end until the queue was last over half full. One seed.

| Change | 300 ms | 1 s | Kept |
|---|---|---|---|
| None | 15 | Not in 90 | |
| Only the first challenge is copied, and one that crossed the response draws a single packet | 13 | 51 | Yes |
| After the first retry, the old path's round trip paces the others; no probe timeout until the path answers | 14 | 34 | Yes |
| Both, and no copy of a packet without stream data | 14 | 31 | Yes |
| And no copies at all on a path over 500 ms | 13 | 30 | No: it gains little, and a slow path loses its copies |
| As kept, with the [last chance](repeat-policy.md#a-last-chance) and bare probes; three seeds | 12 to 14 | 29 to 32 | |

Remembering the round trip had failed before, because it slowed the first retry too. Only that one can meet the bound, so only that one assumes a quick path.
A budget of repeats for each session was not built. Most sessions move once in such an episode, so it would be full when it mattered.

After a pause, each session's probe timeouts sent its update again and again. A backend's second probe in a row is now bare. With 6 s of silence in a run of 20 s, the
backend sent 14.8 MB instead of 18.5, and the delay of updates did not change.

## The third round: a crowded machine wakes

Ten backends with 50,000 phones, at Pelican's rates with photos every 30 minutes and a replay attack, were held to one core and paused together for 6 s.
They need about half of that core in normal times. The 32-core guest had other work, so the runs are noisy. Each figure is one run.

| Change | Late handovers | Excess p99.9, s | Datagrams sent, millions | Kept |
|---|---|---|---|---|
| None | 4,749; 4,483; 4,994; 8,264 | 5.3; 5.0; 5.6; 10.1 | 1.53; 1.52; 1.56; 1.74 | |
| Probes wait as long as the socket has gone unemptied | 4,896; 3,457 | 4.8; 3.3 | 1.30; 1.23 | No |
| Send nothing until the backlog is read, for 1 s at most; first version | 5,337; 2,069 | 5.1; 1.8 | 1.30; 1.08 | |
| The same, mended as below | 2,542; 2,341 | 2.0; 2.1 | 1.10; 1.08 | Yes |
| Both; two runs of each version | 1,556; 1,278; 1,634; 1,372 | 1.7; 1.4; 1.8; 1.5 | 0.99 | No |

Later probes add a little, but a worker that one fast upload keeps busy would then repair every other session's losses up to 3 s late.
The first version trusted the runtime to say that the socket was empty. An idle worker that a timer woke was never told, and spun in silence for 1 s.
A rehearsal with 4,000 phones showed that as 8 late handovers. A worker that wakes now reads the socket itself.

## What is left

Short queues recover no faster: 8 to 10 s with 100 ms, against 7 to 8 before. Each location report on a path slower than 900 ms is still followed up, for P2.
Nothing sheds load across sessions, because a balancer could drop the phones' packets only after they had crossed the link. So the manual still asks for short queues.
