# A governor for balancers

## The problem

The [first run at full size](where-the-time-goes.md) collapsed. Balancers that were a little short of CPU shed a quarter of all datagrams, phones sent twice what was due, and photos never recovered.

Two cheap runs show the same. On real processes, a balancer of 12,500 phones shares its core with 12 busy loops, and is stopped for 30% of the time. It confirmed 6 photos of 2,284.
The virtual clock could not show it, because its thread never stood still, and computed each datagram's fate on arrival. The thread is now a real queue that takes turns, and stalls with its host. A datagram costs what it did.
With stalls for half of the time, and 70% of the room that all photos need, two balancers then confirmed none.

Reading the code with those runs beside it gave four causes. They were mended together, so none has a figure of its own.

1. **The sieve took every stall for a backlog.** It aimed at a wait of 8 ms, so after a stall of 100 ms it let in under half of its capacity. Then it dropped its whole queue, moves included. Three special cases excused three kinds of stall.
2. **It thinned uploads at random.** All of them lost packets, and none was told.
3. **Workers could not hear it.** A balancer that shed counted as a queue of 16 or 30 ms, and a worker takes the usual jitter off every queue. On robbed machines that is more than 30 ms. So I believe that nothing held photos back in the large run, though its record cannot show that.
4. **Where workers did hear it, they heard all or nothing.** 16 ms stops all credit.

## The design

- **One pace.** A thread uses the workers' `Pace`, which deleted the quota's detector, the rule for stalls in a row, the count of growing periods, the excuse for bursts of unknown IDs, and the dropping of the whole queue.
- **Shares follow rates, and the least wait of 100 ms.** Capacity is work over the time not at rest, so stolen time counts as what it is. A stall lengthens the other waits, and is left alone.
- **Age trims what the shares miss,** and only in a rank that is short of room. What came before a change of the sieve meets the new one in the thread.
- **Uploads take turns, and a notice pauses one.** Those in turn lose nothing. An acknowledgement of the refused packet ends the pause, so a copy's notice delays nothing.
- **A balancer tells workers a pressure:** what uploads ask over their room. It is no delay, so jitter cannot hide it. Workers go by the median.

The kernel's sieve stays, as the cheapest place to refuse. A thread cannot read everything, since a notice costs half of what forwarding does.

## What each later step gained

Figures are from the virtual clock, on one seed unless several are given. *Stalled* is a share of Pelican on two balancers that stand still for a part of the time.

| Change | Case | Before | After |
|---|---|---|---|
| The design above | Stalled for half, 70% of the room: photos a second; moves' p99 | 0; never | 13; 685 ms |
| "Full" bypasses the jitter too, and uploads are no longer taken for floods after a stall | The same with 50% of the room | 0; never | 5; 1,197 ms |
| While new clients wait, the pressure counts sessions' own work | Pings at five times: done a second; needless handshakes | 4,198; 12,407 | 9,554; 1,660 |
| The median of two balancers is their mean, and not the lesser | Stalled for a quarter: false alarms; datagrams | 7; 494,000 | 0; 444,000 |
| Credit aims below the point of refusal, by 1.15 and 1.3 | Under a quota: photos a second | 31 | 37 |
| Watches leave 30% of the thread idle | `balancer-under-quota`, three seeds: photos | 339, 444, 449 | 492, 492, 403 |
| Those margins at 1.3 and 1.5 | The same | | 557, 547, 425 |

The last step cost a plain thread 12% of its photos, so the margins are 1.2 and 1.4. The old sieve confirms 217 to 251 in that scenario on the new thread, where it had 515 to 561 on the old one.

A unit test found a flaw in the workers' pace too. With stalls over 150 ms apart, and a load that fitted only between them, it gained after each stall and was never behind, while its queue grew without end. Three stalls that each find a longer queue now count as a habit.

## What failed

- **Limiting how fast a share changes,** as workers do: 428 moves a second against 448 with no limit, and photos did not change.
- **Longer memories** of 2 s and 400 ms were no better under stalls, and took moves' p99 under a quota from 265 to 986 ms.
- **Steeper pressure,** cubed, did nothing for the first seconds of a rush, and cost a third under a quota.
- **More notices.** At four times its capacity in moves, needless handshakes fell from 1,167 to 322 with nine tenths of the room for notices at first and three tenths later, and moves fell from 432 to 338 a second.
- **Seven settings of the targets and ages** left a balancer that stalls for a quarter of the time at 17 to 22 photos a second, where a link of the same capacity passes 31. A first-come queue that stalls cannot be both full and quick.

## Results

On the virtual clock, 6,000 phones take 50 photos a second through two balancers. Cells give the photos a second of the last 30 s, and the moves' p99. The old sieve had one seed, and the governor three.

| The balancers | A link of that capacity | The old sieve | The governor |
|---|--:|---|---|
| Have 70% of the room | 35 | 33; 150 ms | 33 to 35; 145 ms |
| The same, under a quota | 35 | 32; 337 ms | 38 to 41; 272 ms |
| The same, by stalls for a quarter of the time | 31 | 14; 1,484 ms | 17; 413 ms |
| The same, by stalls for half | 35 | 1; never | 10; 538 ms |
| Have 50% of the room, by stalls for half | 20 | 0; never | 1 to 2; 854 ms |

So moves and pings survive, and photos no longer stop, but **stalls still cost photos far more than their share.** The margins of the last step took the fourth row from 13 to 10, and the fifth from 5 to 2.

These loads are `bench/overload`'s, on one thread of 4,000 datagrams a second, whose peak is 444 moves, about 400 handshakes or 14 photos. The old sieve's are of one seed on the new thread, and its photos' load lasted 8 s in place of 16.

| A second | Four times | Under a quota | Ten times | Under a quota |
|---|--:|--:|--:|--:|
| Moves, three seeds | 445–452 | 418–440 | 470 | 446–462 |
| The old sieve | 432 | 482 | 464 | 438 |
| Needless handshakes, by 3,200 or 8,800 phones | 894–1,026 | 4,077–5,341 | 40,000 | 55,000–60,000 |
| The old sieve | 1,167 | 13,748 | 43,898 | 102,215 |
| Handshakes, one seed | 387 | 400 | 396 | **218** |
| The old sieve | 398 | 342 | 431 | 339 |
| Photos, three seeds | 10–11 | 13–14 | 6–9 | 8–10 |
| The old sieve | 12 | 10 | 6 | 10 |

Most of the gain for moves under a quota over [the earlier figures](one-governor.md#results) is therefore the new thread's, and not the governor's.

Real runs had three cores of a machine that was compiling, and no LTO. The balancer of 12,500 phones is stopped for 30% of the time, beside busy loops. Cells give photos confirmed of 2,284; moves' p99; false alarms; and the load that was offered in time.

| Loops | The old sieve | The governor |
|---|---|---|
| 8 | 1,828; 1,045 ms; 16; 90% | First version: 2,284; 300 ms; 0; 100% |
| 8 | 2,278; 644 ms; 2; 97% | 2,284; 343 ms; 0; 100% |
| 12 | 6; never; 7,375; 60% | First version: 1,666; 399 ms; 0; 71% |
| 12 | 10; never; 7,671; 46% | 701; 490 ms; 0; 62% |
| 12, with tests on the same cores | 3; never; 4,610; 10% | 40; 3,795 ms; 156; 34% |
| The same | 3; never; 8,721; 32% | 90; 4,074 ms; 314; 6% |

| A real balancer on 0.08 of a core, three runs in turns | The old sieve | The governor |
|---|---|---|
| 4,000 moves a second, offered seconds late | 678, 407, 318 | 740, 414, 289 |
| The same under a quota | 1,058, 1,056, 1,120 | 1,198, 1,003, 941 |
| 400 photos under a quota | 36, 22, 46 | **27, 10, 20** |
| 250 photos under a quota, on a busier machine | 32, 5 | 31, 14, 15 |

**A rush of photos under a real quota is probably worse than it was.** A trace shows why. The thread rests for moments between its pauses, so it overrates its capacity, and tells of a pressure of 0.6.
Phones' congestion control backs off from the pauses, so the demand never shows the shortage, and credit lets more and more slow uploads begin. Counting the longest wait as pressure, as the old rule for quotas did, gave 12 and 25 there, and starved the stalled balancers above.
We thought that only the thread's CPU time, or the kernel's count of throttled cycles, could tell a quota's pause from a stolen core. [The pauses' rhythm does too.](#a-quota-again)

Not measured: a whole core, several packet threads, XDP, photos under replays, and false alarms under stalls on real processes. Workers' own figures were not taken again.

## A quota, again

The rush was played again in turn with cf46680e, on five cores that also ran tests, with no LTO. A balancer on a quota of 0.08 cores, which carries about 70 photos a second, was offered 300 for 10 s by `bench/overload/play.py`, with no change of priority.
Mixing the two releases' programs showed that the loss was real, and the balancer's alone.

| Photos a second, three rounds | | Bystanders' p99, ms |
|---|---|---|
| cf46680e | 48, 69, 56 | 309, 224, 333 |
| The governor | 33, 25, 31 | 534, 531, 505 |
| The same, with phones that keep no watch, which was our first guess | 32, 44, 35 | 596, 605, 506 |
| New phones, and cf46680e's nodes | 70, 61, 47 | 286, 222, 439 |
| New phones and backends, and cf46680e's balancer | 70, 63, 61 | 209, 278, 275 |

At twice the capacity there was no loss: 51, 70 and 48 against 49, 62 and 52.

A thread under a quota empties its socket between pauses, so its pace sees no strain, and workers hear nothing until it is swamped. So [the old rule](a-balancer-under-a-quota.md) is back, for telling workers only. Three pauses that end 100 ms apart are a quota's, and a wait of 60 ms after one says that it is spent.
Random stalls seldom keep that time, so the stalled balancers above are not starved. The balancer tells it by cf46680e's own code, and still judges backends as one that refuses nothing.

| What workers are told | `balancer-under-quota.toml`: photos on three seeds | Real, two noisy rounds |
|---|---|---|
| Nothing | 523, 416, 498 | 31, 33 |
| A pressure, which is the wait over 75 ms | 531, 520, 487 | |
| Over 60 ms | 543, 535, 510 | 38, 40 |
| Over 45 ms | | 27, 42 |
| The square of the wait over 55 ms | 554, 536, 507 | 42, 42 |
| **No credit while the wait is 60 ms or more** | 548, 549, 528 | 33, 50 |

Each of those rules made one move late on the third seed, where none had been. Nine more rounds then had the last rule behind a switch, and four had it as it is now. Rounds 1 and 9 of cf46680e offered their load over 100 ms late.

| Photos a second | Nine rounds | Median | Four later rounds |
|---|---|--:|---|
| cf46680e | 8, 47, 60, 48, 68, 67, 76, 52, 41 | 52 | 69, 61, 75, 68 |
| Without the rule | 29, 26, 42, 20, 32, 28, 36, 26, 43 | 29 | |
| With it | 36, 52, 59, 63, 52, 55, 60, 52, 59 | 55 | 41, 60, 48, 50 |

**So most of the loss is won back, but probably not all.** In the later rounds the machine was busier, and it did 0.6 to 1.0 of cf46680e's. The sieve still measures its capacity across the rests, where cf46680e's went by whole cycles. That was not changed.
Bystanders' p99 in the nine rounds was 269 to 455 ms, against 474 to 808 without the rule.

Those runs came before [stalls stopped slowing watches](the-last-open-bugs.md#stalls-passed-for-a-full-link). A quota's pauses had slowed them too, and now do not. With both changes, four virtual seeds confirm 451, 546, 437 and 440 photos, against 508, 409, 408 and 468 without this rule, and 548, 546, 516 and 528 with it alone.
Five more real rounds then gave 38, 7, 6, 5 and 14 against cf46680e's 78, 10, 17, 8 and 17, but the last four offered their load 150 to 630 ms late. **So the regression is probably only partly mended.** The next step is to slow watches while the quota is spent, which was not tried.

A reader found that a thread whose traffic stopped within a cycle would go on saying that its quota was spent, since it slept with no timeout. It now keeps waking while it tells workers anything. No test covers that.

## Full links

No node sees what a full link loses, so I counted its datagrams by kind, in `third-is-lost.toml` at 1,400 a second. Uploads stop within two seconds, and there are no watches.
What fills it for the next 15 s is the lost backend's 667 phones. Their handshakes take a third of the link, the queue makes every phone repeat, and a client that is put off returns after 1 s whatever the queue.

| Change, on seed 1 | Unanswered (P4) | Moves' p99, ms |
|---|--:|--:|
| None | 70 | 4,551 |
| Every phone is told of a queue of 30 ms | 70 | 4,551 |
| Probes 40 ms apart while full | 65 | 3,938 |
| Updates wait up to 20 s | 48 | 3,975 |
| New clients are put off from a queue of 20 ms, and not 100 | 52 | 3,047 |
| That, and their returns are booked 25 ms apart | 6 | 1,573 |
| **From 10 ms, and 40 ms apart;** seeds 1 to 3 | 0, 1, 0 | 807, 376, 479 |
| That and all the others | 0, 1, 0 | 566, 574, 261 |

Reconnections got no slower: 2.0 s at the median against 2.9. **It was not kept,** and [paced-returns.patch](paced-returns.patch) has it behind switches. The gap is a constant that fits this one link, and forged first packets take times too.
At 1,700 a second it changed nothing beyond the noise. Together with the longer wait of updates it left `saturated-link.toml` full to the end, though neither did alone. The gap should follow the queue, as credit does.

In `saturated-link.toml` the replays and the usual load alone need more than the link, for 12 s. The moves and pings that were lost then take it for 10 s more. Only telling every phone, with all the rest, came near the goal of 6 s, at 6.4.
I did not work on `returning-carrier-waits` or `full-fleet-slows-moves`.

## A question for many machines

One machine imitates stolen cores with signals and busy loops. **Does the slice still collapse on real guests whose balancers are short of CPU, behind their tunnels?**
The runs are the code before and after, once each, on the same machines: 250,000 phones for 90 s, with 10 balancers on two cores each.

**They were not made.** The machines were given back before the programs had reached them, so the question is open.
