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

### Two patches that were not kept

**[A silence excuses the burst that follows it.](excused-bursts.patch)** What a stalled link has held comes at once, with no wait to show for it, so a worker takes it for an overload and refuses it. The patch excuses it for as long as the silence lasted. These are 3,000 phones on one virtual worker, whose links stall for 0.3 to 1.5 s at a time, on two seeds.

| The worker's share of a core | Updates' p99.9, ms | Pings' p99.9, ms | False alarms |
|---|---|---|---|
| A quarter | 1,193, 1,201 → 1,212, 1,219 | 2,892, 2,753 → 4,825, 4,526 | 57, 55 → 155, 172 |
| A half | 1,193, 1,181 → 1,192, 1,181 | 1,782, 1,825 → 1,255, 1,256 | 73, 55 → 221, 178 |
| All | 1,180, 1,179 → 1,184, 1,182 | 1,266, 1,231 → 1,230, 1,232 | 99, 60 → 208, 179 |

The false refusals had made phones patient for the next stall. Two of the patch's tests are off by a millisecond.

**[A balancer that has spent its quota turns watches away.](spent-quota-sheds-watches.patch)** Today it stops all photos and serves every watch, since it rests between pauses and so sheds nothing. That is why its photos are the worst row of the results. With the patch, a virtual balancer passed 14.2 and 14.3 photos a second at four times its capacity, against 8.3, and 10.7 against 4.0 at ten times.
But the patch counts the thread as pressed, and that then refused a fifth of the uploads of a unit test whose load fits. A robbed machine also passes for a quota at times, and there shed watches make updates late. The real gain was within the noise: 6 against 3, and 13 against 6 and 10.

## Results

[The manual](../docs/results.md#overload) has the virtual table, on seeds 2 to 4. Seed 1 served for tuning. At b17a84e4, the worst of those seeds gave a worker's moves 88%, 67%, 56% and 47%, and a balancer's photos 69%, 62%, 56% and 10%. So those two rows have hardly changed, and a balancer's photos at four times under a quota fell by a tenth, which we did not trace.

After four times its moves, a worker was normal in 8 to 10 s and a balancer in 5 to 7. Their backlogs alone take 8 s.

Real runs had a quota of 0.05 cores for a worker and 0.04 for a balancer. Each pair ran side by side, once, with no LTO, while other work filled the machine. Capacity drifted too much to measure a peak. No session broke.

| Offered a second, for 10 s | Done a second, at b17a84e4 → now | Bystanders' p99, ms | Besides |
|---|---|---|---|
| A worker, 840 handshakes | 93 → 146 | 805 → 323 | Dials: 21,032 → 10,147 |
| A worker, 300 photos | 13 → 27 | Never → 196 | |
| A worker, 3,200 moves | 457 → 1,131 | 14,672 → 10,600 | False alarms: 358 → 4. Normal after 10 → 5 s. |
| A balancer, 200 photos | **3 → 3** | 264 → 256 | Offered 50, it passed 10 → 6. |

## What stands in the way

- **A balancer's photos under a quota,** as above. A real one also spends a small quota on waking for single datagrams, and then tells workers to lend nothing.
- **A worker's moves under a quota, and at ten times.** Its share overshoots at the onset, and takes three seconds to settle.
- **Needless dials at a full balancer.** In the first second, phones that have not been told send eight times its capacity, so only one datagram in seven can draw a notice.
- **Bystanders' moves among too many pings or moves.** A balancer gives turns by ID or address, and cannot tell a move from a ping.
