# Rushes, quotas and quiet phones

## The problem

P11 says that work stays near its peak past capacity, and that the trouble ends with its cause. The goal is 90% of the peak at four times the capacity. Several loads missed it, and some collapsed.

## The acceptance runs at b17a84e4

These are the runs of an earlier study of stalls and overload, once each, on four cores with no LTO. That study's machine was about a third as fast, so **the loads of the real runs are no longer the multiples that their names say.** Times are in ms unless marked. No session broke.

| Run | cf46680e | b17a84e4 |
|---|---|---|
| Real nodes stopped for a tenth of the time: moves' p99.9; false alarms | 401; 125 | 427; 56 |
| Stalled links, virtual: moves' p99.9; photos' p99; false alarms | 979–1,701; 14–18 s; 581–894 | 1,102; **23 s**; 302 |
| A blip before photos, virtual: photos' p99 | 6.0 s | 3.1 s |
| A third is lost, virtual: moves' p99 | 268–412 | 366 |
| Photos at four times under stalls, virtual: a second | 62 | 62 |
| The fleet restarts, virtual: reconnections' p99 | 5.8 s | 5.3 s |
| A carrier returns, virtual: p99 of bystanders; of the returning | 148; 1,489 | **181; 1,876** |
| 24,000 phones dial a whole core: 99% are in after | 12 s | 6 s, at 4,296 a second |
| 5,600 moves on 0.2 of a core: a second; dials by 11,200 phones; normal after | 860; 60,927; 12 s | 4,496; 13,028; 1 s |
| 4,000 moves under that quota: a second | 567 | 3,132 |
| 20,000 pings on 0.15: a second; bystanders' p99 | 7,000–16,000; 2.5–4.6 s | 21,672; 1.9 s |
| 2,400 photos on a whole core | 84% of the peak | Void, since the load was 890 ms late |
| 7,000 moves on 0.1: a second; normal after | 4; never | 1,589; 5 s |
| 4,800 moves at a balancer on 0.08: its worst second; dials | 2; 47,489 | 0; 21,151 |

## What the traces showed

We counted phones' datagrams in each second, by length, port and what the phone knew of the load, beside the worker's time by kind of work and each controller's state. Each cause has a file of its own.

| Loop | The rule that was missing |
|---|---|
| [Quiet phones keep a balancer full](bugs/overload-outlasts-its-cause.md#a-keep-alive-is-in-no-hurry) | A keep-alive is worth no quick search. |
| [A worker spends itself on Retries](bugs/rush-of-handshakes-costs-a-worker-its-peak.md) | Whatever a refusal costs must narrow the share, though it makes no queue. |
| [A worker under a quota lends without end](bugs/quota-hides-a-workers-shortage.md) | A quota's pauses are the sign of shortage, for a worker as for a balancer. |
| [Requests for a turn are shed as uploads](bugs/rush-of-photos-fills-a-balancer-with-searches.md) | What asks for room, or tells of the lack of it, must not wait for room. |

## What failed

All are on the virtual clock, at four times the capacity in moves.

| Try | Without | With |
|---|---|---|
| A swamped worker's share falls by 0.3 in a period, and not 0.7: moves a second, under a quota | 344, 368 | 91, 95 |
| Its share grows as fast as it may while its queue is empty | 344, 368 | 322, 316 |
| Other gains or a target of 55 ms for that share | 392 | 387 to 406 |
| Every stall that follows another within 150 ms counts as work | 344, 368 | 381, 398 |
| A balancer gives notices 0.9 of its room at an overload's onset: false alarms; under a quota | 591; 1,804 | 176; 1,881 |

The share overshoots because the worker goes on cutting while it reads what came before the last cut. Counting every close stall would also refuse work on a machine that is merely robbed, so only pauses in a quota's rhythm count.
