# Every run at scale

Excess is p99.9 in ms. "Touched" means that the guest's memory was written once beforehand, so that its host had backed it.

## One 32-core virtual machine, on a shared host

| Commit | Run | Outcome | Cause, and what was done |
|---|---|---|---|
| 9d24416 | `pelican-slice.toml` | Collapsed at 110,000 sessions; the simulator ran 1.1 s late at the median | Every packet woke a balancer thread, a worker and a shard, and the memory was untouched. Busy workers and balancers now nap, and shards tick more slowly. These changes were not measured apart. |
| 9d24416 | `pelican-small.toml` | Excess 174; one close 0.7 s late | Not traced |
| 8ef661c | The slice, touched, 3 threads a balancer | Clean through the storm and the attack, then 490 late handovers in one second; excess 524 | That is the second in which one balancer carries everything. A balancer now gets enough threads for that. |
| 8ef661c | The same with huge pages, and with mimalloc | 631 and 1,111 violations. Backends took 5.9 and 6.5 cores, against 6.4 | We had guessed that the allocator mattered. It does not. |
| 20a9088 and 22570bd | The slice, touched, 3 threads a balancer | Excess 753 and 692; 1,679 and 1,215 violations | Too few threads, as above |
| 76c3104 | The slice, touched, 8 threads a balancer | No violation, but excess 1,110 | The host withheld 69 s of CPU, and the simulator itself ran 356 ms late at p99.9 |
| 76c3104 | 2,000,000 sessions, 400 backends, 16 balancers, thin traffic, 14,000 handshakes a second | Collapsed: 529,404 sessions at most, and 3.6% of the load offered | The machine was 97% busy, and the host withheld 151 s. Not profiled. |
| 76c3104 | 5 times the sessions, the moves, the attack | No violation; excess 144, 143, 143 | |
| 76c3104 | The slice, on another idle 32-core guest | No violation; excess 320, and 147 for the storm's phones | The machine was 95% busy at the end of the ramp |
| 76c3104 | The same with 10 shards and 4 threads a balancer | Excess 4,936, and 63% of the load offered | The simulator was overloaded |
| 72924c9 | The slice, twice | No violation or broken session, but excess 4,502 and 2,824 | The host withheld 344 and 384 s, and the simulator ran 1.4 and 1.0 s late at p99.9. With that lateness, "no violation" says little about P8. |
| 72924c9 | 800,000 sessions, 400 backends, 16 balancers, thin traffic, 8,000 handshakes a second | Collapsed: 712,778 sessions at most, and 27.7% of the load offered | The host withheld 755 s. The 400 workers took 15 cores, probably because few packets share a wake-up. |

Two runs of `pelican-small.toml` and one of the slice, on a machine that was busy with other work, were overloaded and taught nothing.

## Many machines

Machines were scarce. Four requests were refused outright and two were met in part, so the sizes are what could be had.
No run lost a session that it should have kept, or broke P1, P3, P5, P6, P7 or P9.

| Commit | Run | Machines: balancers, backends, phones | Excess | P2 / P4 / P8 | What gave way |
|---|---|---|---|---|---|
| 1ae4b34 | The slice, photos every 16 min | 2, 2, 2 | 13,828 | 904 / 54,404 / 52,481 | The links of the balancers' and backends' machines |
| 881f265 | `pelican.toml`, photos every hour | 16, 32, 11 | 43,942 | 4,217 / 3,644,248 / 1,534,519 | Balancers' links, from the rotation at 100 s until 164 s |
| 881f265 | Cut to 125 s, no rotation, photos every 2 h | 16, 32, 11 | never | 3,707 / 2,517,185 / 677,429 | Balancers' links, from the attack on. They carried 72,000 to 159,000 packets a second each way. |
| about 5f8664f | 24 balancers of 1 thread, photos every 2 h | 24, 23, 11 | 12,567 | 979 / 285,795 / 417,392 | The one thread: its sockets dropped 15.7 million datagrams |
| about 5f8664f | 32 balancers of 2 threads | 32, 35, 11 | 18,645 | 1,364 / 369,434 / 233,236 | The cores of the 4-core machines, which a balancer shares with its edge and the tunnel |
| about 638f9e4 | 28 balancers of 3 threads on the larger machines; fewer answers to the attack | 28, 39, 11 | 669 | 0 / 43 / 13,678 | The links of the slowest balancers' machines, in the storm |
| 76c3104 | 32 balancers of 2 threads, avoiding machines that had been slow | 32, 35, 11 | 888 | 0 / 1,340 / 13,714 | 171 violations by 117 s, and the storm's excess was 284. From 112 s the host took 2 of one backend machine's 4 cores, by its steal time. |

**The rotation was ours.** Each worker moved 500 sessions a second to new IDs, which looks gentle on one worker. On 400 at once it
is 200,000 packets a second, each with a whole pool of IDs, and it had doubled the backends' output before the attack began.
A worker now moves 5 a second, and hurries only when keys pile up. We first blamed the whole collapse on this; the run without a
rotation showed otherwise.

**So were the answers to the attack.** They came to 0.05 to 0.17 of its bytes, well inside the bound, but 500,000 hostile packets a
second drew about 670,000 from the backends. These links run out of packets before bytes. A recent replay drew three packets and a
raced copy six; they now draw one and four.

**Overload feeds itself.** Once a link drops packets, every session with data in flight probes, and the backends' output rose from
0.8 to between 2.6 and 4.2 million packets a second. Sessions survive it, and recover within a minute of the cause ending, but
single handovers took up to 46 s, and four never finished. [Overload](overload.md) follows that up.

## Real faults

3 balancers and 11 backends on a machine each, and 2 machines of phones.

| Commit | Run | Excess | Violations | Cause |
|---|---|---|---|---|
| about 5f8664f | `real-faults.toml` | 366 | P2 48, P8 137 | The first late handovers came as a backend's clock was set 3 days ahead. The courier timed its sessions by the wall clock, so it sent all its planned updates at once. A session now reads the wall clock once. |
| about 5f8664f | `lost-machine.toml` | 176 | P8 41 | The first and the slowest came at 117.2 s, on several backends. Nothing was scheduled then, and the links lost 2,256 datagrams over the run. Not traced. |
| about 5f8664f | `lossy-fleet.toml` | 401 | P8 57 | The checkers do not know of loss inside the fleet, so they hold these handovers to the lossless bound. |
| 76c3104 | `real-faults.toml` | 224 | P2 266, P8 7 | The burst is gone. The late closes, 1.9 s at most, followed the power losses. Our guess is that the machine is silent for a moment before it reports its ports closed. Not traced. |

## The slice at 206c92d

The simulator had been sending one attack packet a turn whenever it was late, since it began to take its due tasks in batches. We noticed because the
one-session replay, which had passed, offered 1% of its load. After the fix the slice's excess p99.9 was 736, 159 and 145 ms on an idle guest whose host withheld 60,
66 and 3 s, and 1,001 ms on a slower one, beside a small second run. The tail follows the simulator's lateness, so the fix alone does not explain the two good runs.

## Sixteen balancers, with direct return

Two requests for 8 or 9 machines were refused. Then the set grew from 4 to 50 over 50 minutes, one request refused and three met in
part. Bundles used an MTU of 60,000. Beside each run, a separate program sounded every balancer's link to every other role's machine
each 50 ms, and logged each machine's steal time and dropped packets. "Link" below is what it saw at the time of the violations.
No run broke a session, or P1, P2, P3, P5, P6, P7 or P9, and the simulator's lateness was 3.5 ms or less at p99.9.

Rehearsals: the slice without the killed balancer, on 2, 4 and 2 machines, at 4b3071e with the simulator's direct return.

| Photos every | Replies | Excess | P8 | Cause |
|---|---|---|---|---|
| 2 h | Through the balancers | 539 | 692 | A balancer's link thread was at 100% in the storm, and the link dropped 20,243 packets |
| 2 h | Direct | 168 | 0 | |
| 15 min | Direct | 190 | 4 | Within 0.2 s, each having lost packets on the way to the backend. No link stalled for 100 ms then |

`pelican.toml`, with direct return, and from the second run on with `backend.gather=3ms`:

| Commit | Photos every | Machines: balancers, backends, phones | Excess | P4 / P8 | Cause |
|---|---|---|---|---|---|
| 4b3071e, as above | 2 h | 16, 13, 7 | 5,657 | 14,693 / 43,602 | The slowest backend machine's link saturated in the storm, and queued for up to 4 s until 124 s. Balancers relayed for it, which added to their load. 53 more came at the end of the ramp, on two backend machines |
| The same | 2 h | 16, 14, 6 | 162 | 0 / 116 | All on one backend machine, whose link stalled for 300 ms at 113 s with its thread 85% busy |
| 40a2209 with direct return | 2 h | 16, 14, 6 | 164 | 0 / 0 | That machine was given a balancer instead |
| 25cd5e7 with direct return | 15 min | 16, 18, 9 | 163 | 0 / 83 | Links to two backend machines stalled, for 156 ms (10) and 411 ms (73) |
| 8c0f2f2 | 30 min | 16, 19, 8 | 163 | 0 / 7 | One backend machine's link stalled for 219 ms at 28 s (4). The slowest balancer's link dropped 1,065 packets in the storm (3) |
| 4956a3d | 1 h | 16, 19, 8 | 161 | 0 / 0 | Six balancer machines, the slowest among them, were changed for new ones |
| 4956a3d | 30 min | 16, 20, 8 | 163 | 0 / 0 | |
| e9b7f47 | 15 min | 16, 20, 9 | 171 | 0 / 170 | All through one balancer, whose link dropped 22,845 packets between 107 and 114 s |
| 8faddc1 | 30 min | 16, 19, 7 | 164 | 0 / 0 | On a new set of machines, after one more refused request |

We had expected the balancers to need the fastest machines. With direct return it is the backends' machines, whose links take in as
many packets as a balancer's sends, and whose cores are busier. Letting workers gather for 3 ms took them from 36 cores to 26.

Real faults, on 3, 11 and 2 machines, with replies through the balancers and the backends' `icmp_ratelimit` at 0:

| Commit | Run | Excess | Violations | Cause |
|---|---|---|---|---|
| 25cd5e7 with direct return | `real-faults.toml` | 157 | P2 34 | After a power loss the machine was silent for about 0.4 s, so the verdict came at 0.75 s. A probe sent just before it stood in for the phone's follow-up, but was too large for the balancer to keep. Only a small packet now counts as one |
| 8c0f2f2 | `real-faults.toml` | 183 | 0 | The host withheld up to 1.5 cores from a balancer's machine |
| 8c0f2f2 | `lost-machine.toml` | 166 | 0 | The replacement was ready at 167 s |
| 4956a3d | `lossy-fleet.toml` | **221** | 0 | 737 handovers lost a packet inside the fleet; 4 of them were late and excused |
| 8faddc1 | `real-faults.toml` | 161 | 0 | |

Headroom, at e9b7f47 on the shared 32-core machine: 5 times the sessions, the moves and the attack gave no violation and an excess
of 145, 143 and 142. `large-fleet.toml` kept every promise on the virtual clock.

The 266 late closes of the earlier run were the kernel's limit on ICMP reports, which the silence used up. Its 7 late handovers, and
the 41 of the lost machine, did not come again, so they were never traced.

`lossy-fleet.toml` is not run as before. The first time, the loss was on all that the balancers and 3 backends sent, which included
the simulator's own bundles to the phones. It is now on every link between a balancer and a backend, both ways, and on no other.
That drops a case: a lost bundle took both copies of a packet at once. The bound is still missed. With the radio's loss each leg
loses 1.5%, so both copies of one of a handover's four packets are lost about once in 1,000, and the links and the simulator add
34 ms to every handover. A third copy would cure it, at 3.5 datagrams a move for every fleet. We did not try it.

## Real faults with the balancers at their peak

The earlier fault runs gave each balancer a seventh of its share. The `peak-` scenarios are a quarter of Pelican, with direct return.
The sounding program ran beside each. Runs at 94a516e and a6408c1 were built just before those commits were rebased, on 141b325. No run broke a session.

First on 18 machines: 4 balancers of 5 cores, 10 machines of 4 cores with 10 backends each, and 3 of 8 cores for the phones.

| Commit | Run | Excess | P4 / P8 | Cause |
|---|---|---|---|---|
| 94a516e | `peak-faults.toml` | 5,669 | 6,625 / 13,538 | All but 25 came as a machine of 10 backends recovered from 6 s of silence. Most of the 25 were in seconds when a link to a machine of phones was slow. All 44,184 photos with a receipt were on disk |
| 94a516e | `peak-lossy-fleet.toml`, with no loss added | 162 | 0 / 0 | |
| a6408c1 | The same | 160 | 0 / 0 | Shorter bundling: see below |
| 94a516e | `peak-lossy-fleet.toml` | 178 | 0 / 1 | The host withheld 0.86 s from a machine of phones in that second |
| a6408c1 | `peak-lost-machines.toml` | 226 | 0 / 316 | 201 came as 50,000 phones dialled again: the three remaining balancers' links passed 1 Gbit/s and dropped 16,000 packets. Most of the rest met stalls of 150 ms on the links to one machine of phones |

**Recovery needs spare CPU.** Those backends' machines were 60 to 70% busy in normal times, more than half of it for the links. After a pause or
a one-way cut they were full for 12 s, and after a partition for 5 s. The paused ones sent about 4 Gbit where 0.7 was owed: every session had an update in flight,
its acknowledgement waited in a queue, and each probe carried the whole update again. Since f38b5b5 a backend's second probe in a row carries no data.

We left the scenario as it was and changed the machines. The 30 backends that fall silent now have 15 machines of 3 cores. The balancers have 6 cores,
and the phones 6 machines of 4. We also stretched the photos of `peak-lost-machines.toml` to every 2 hours, for the links. That eased a failing run, so the file is back at 30 minutes.

| Commit | Run | Excess | P8 | Cause |
|---|---|---|---|---|
| a6408c1 | `peak-faults.toml` | 164 | 0 | All 44,109 photos with a receipt were on disk |
| e71b7bd, short bundling | `lossy-fleet.toml`, three times | 176, 185, 175 | 0, 9, 0 | The 9 met a link that stalled for 189 ms |
| The same | `peak-lost-machines.toml`, photos every 2 h | 175 | 20 | All came before the faults, 18 of them within a second, and those that we read lost packets on the way through balancer 3. Its link's log was destroyed with it |

**Shorter bundling was not kept.** Holding a bundle for one tick in place of 2 ms took the median excess from 61.3 to 57.8 ms, and p99.9 from 162 to 160. It about
doubles the bundles, which grow with the pairs of machines. A full-size run fails by its links and not by 3 ms, so the wait is 2 ms again.

Writing to the machines' memory beforehand did nothing here, because their hosts take free pages back.

## Two million phones with the default gather

16 balancers of 5 cores, 25 machines of 6 cores with 16 backends each, and 10 of 8 cores for the phones. Direct return, and no other setting.

| Commit | Photos every | Excess | P8 | Cause |
|---|---|---|---|---|
| 8944b86 | 30 min | 166 | 24 | 19 in one stall of 125 ms between a balancer and a backends' machine, in the storm. 5 as two balancers' links dropped 920 and 1,409 packets |
| f9ffcc3 | 30 min | 182 | 184 | 144 as the links from two backends' machines to one of phones stalled for up to 416 ms. Balancers' links dropped 9,219 packets |
| f9ffcc3 | 30 min | 195 | 592 | All during the attack, when balancers' links dropped 96,543 packets |
| f9ffcc3 | 30 min | 182 | 3 | In the storm. Links dropped 5,153 packets |
| f9ffcc3 | 15 min | | | Stopped in its ramp, since the links were already dropping packets at 30 min |
| f9ffcc3 | 30 min | 215 | 1,222 | 1,202 between 67 and 77 s, before the attack, while a host took 2 to 2.9 of one balancer's 5 cores |

The first four at f9ffcc3 were on one set of machines, with 6 cores for a balancer and 8 for 16 backends. Its hosts withheld 2,489 to 3,307 s a run, against 363 s
fifty minutes before. The fault runs below shared those hosts for the first two runs, but the loss was no smaller once they had gone. The last run was on new machines of the
first sizes, to tell the hosts from the code. Those hosts withheld 2,006 s, so it could not. The runs at 8944b86 and f9ffcc3 sent the same number of datagrams, within 0.2%.

## Real faults at f9ffcc3

On the second layout above, and on the same busy hosts.

| Run | CPU withheld | Excess | P8 | Cause |
|---|---|---|---|---|
| `peak-faults.toml` | 578 s | 323 | 1,620 | Mostly while a balancer was down, and the others' links dropped packets. All 44,083 photos with a receipt were on disk |
| `peak-lossy-fleet.toml` | 223 s | 179 | 0 | |
| `lossy-fleet.toml`, three times | 106 to 125 s | 193, 184, 182 | 0 | |
| `peak-faults.toml`, on new machines, alone | 853 s | 230 | 166 | 161 within 2 s of a link's drop or stall, though those marked 80 of its 175 seconds. All 44,101 photos were on disk |
| `peak-lost-machines.toml` with 5 balancers, on those machines | 989 s | 278 | 577 | Links dropped 87,581 packets. The simulator ran 58 ms late at p99.9 |
| `peak-lost-machines.toml`, on those machines | 1,134 s | 494 | 848, and 1 of P4 | Links dropped 214,130 packets, and 748 of the violations came between 119 and 121 s. The simulator ran 209 ms late |
| `peak-faults.toml` **at 94a516e**, on those machines | 846 s | 230 | 131, and 24 of P2 | A control. The 24 followed a power loss, and were not traced. All 44,148 photos were on disk |

The control has the product code that had passed on quiet hosts. It failed as much as f9ffcc3 did, with the same CPU withheld, so we blame the hosts.
That is one pair of runs, and no clean run at this size exists for f9ffcc3. A run with lost machines that was due on the first set was cancelled before it began.

## A second campaign

**The rules, written before its first run.** Before a scenario, every machine keeps each core half busy for 10 s. One whose host withholds
over 3% of that time, or wakes it over 50 ms late, is unfit, and is left out while there is a spare or a new one can be had. Nothing is
judged unfit after a scenario has begun. A failed run is repeated only after a change to the code, the layout or the machines, which its row names.

The campaign's first runs took about 82 core-hours, and their records were lost. Nothing is claimed from them.

The fastest machines get the balancers. Runs use direct return and photos every 30 minutes, except the last two.

| Commit | Run | Machines: balancers, backends, phones | CPU withheld | Excess | P8 | Cause |
|---|---|---|---|---|---|---|
| 94899ae | `peak-lost-machines.toml` | 4, 10, 4 | 294 s | 162 | 1 | It lost two packets between balancer 2 and its backend at 56 s, as the lost machine's phones dialled again. That balancer's link carried 150,000 packets a second and stalled for 108 ms. With the phones' return [spread over seconds](../docs/library.md), the links peaked at 870 Mbit/s and their queues dropped nothing |
| 94899ae | `peak-faults.toml` | 4, 22, 4 | 340 s | 177 | 21 | All at 56 s, in the storm with a balancer down. Two of the other three links dropped 10,000 packets, at about 170,000 a second. All 44,172 photos with a receipt were on disk |

A machine's link is one thread, and twelve idle machines sent 195,000 to 340,000 packets a second through theirs, each much the same in three tries.
**So from here on** each machine's link is measured too before a scenario, and that counts as much as its speed in choosing the balancers' machines.

| Commit | Run | Machines: balancers, backends, phones | CPU withheld | Excess | P2 / P4 / P8 | Cause |
|---|---|---|---|---|---|---|
| 94899ae | `pelican.toml` | 16, 25, 12 | 2,412 s | 367 | 4 / 21 / 8,543 | From 94 s a host withheld 3 of one balancer's 6 cores, and its link dropped 394,000 packets. Another balancer's dropped 115,000 in the storm. Both machines had been judged fit |
| b7c9902 | A steady quarter of Pelican for 100 s, with every core kept out of idle for 5 s in 10 | 4, 10, 4 | 534 s | 285 | 0 / 0 / 561 | From 65 s a host withheld up to 3.3 of one balancer's cores. Cores that never idle were withheld more on 13 of 18 machines, so that was not kept |

The 10 s test finds few of the busy hosts. The time that they withhold shows only when cores wake often and the link is in use.
**So from here on** every machine also wakes each core 3,000 times a second and sends 40,000 packets a second, for 15 s before a scenario. Roles are
dealt by that too, with the balancers first. `pelican.toml` gets three more runs at most, and each scenario of real faults two.

These are at 157798c. The three full-size runs shared one set of machines, and added `--set backend.gather=3ms`. The four others shared another set.
None broke a session, or any promise but P8.

| Run | Machines: balancers, backends, phones | What was changed first | CPU withheld | Excess | P8 | Cause |
|---|---|---|---|---|---|---|
| `pelican.toml` | 16, 20, 9 | | 624 s | 215 | 1,799 | The 1,000 that the report lists were all on the slowest backends' machine, which was 93% busy. No link dropped a packet |
| The same | 16, 23, 9 | That machine left out, and four added | 772 s | 169 | 46 | 41 at 35 s, as links to one machine of phones stalled for up to 498 ms. 5 in the storm, through a balancer whose link dropped 3,516 packets |
| The same | 16, 22, 9 | Two balancers changed machines with backends, and one machine on a busy host left out | 603 s | 166 | 58 | All between 71.5 and 72 s, through one balancer, whose links to three machines stalled for up to 503 ms. No link dropped a packet |
| `peak-faults.toml` | 4, 22, 4 | | 301 s | 366 | 2,386 | Nearly all while a balancer was down, and another's link ran up to 259 ms late; its host withheld 91 s. We had put that machine there by hand, for its speed, over one that ranked higher. All 44,099 photos with a receipt were on disk |
| The same | 4, 22, 4 | That machine left out | 456 s | 185 | 38 | All in eight seconds in which a balancer's link dropped packets or stalled. All 44,116 photos were on disk |
| `peak-lost-machines.toml` | 4, 10, 4 | | 297 s | 178 | 14 | In three seconds, each with a stall of over 100 ms or a drop on a balancer's link. None came as the lost machine's phones dialled again |
| The same | 4, 10, 4 | One balancer's machine and two of backends | 709 s | 309 | 1,538 | Another balancer's host withheld 233 s, and its link dropped 164,000 packets |

That was the limit that we had set, so no clean run of these three scenarios exists at this commit. Choosing machines helps, but a quiet host can turn busy within a minute.
With a balancer down, the other three links carry 165,000 to 175,000 packets a second, which is about all that they can.

The smaller scenarios ran once each at 157798c, on 3, 11 and 2 machines of 4 cores, with full photos and replies through the balancers.

| Run | CPU withheld | Excess | Violations | |
|---|---|---|---|---|
| `real-faults.toml` | 94 s | 162 | 0 | All 36,142 photos with a receipt were on disk |
| `lost-machine.toml` | 325 s | 171 | 0 | The replacement was started at 79 s |

On one machine at 94899ae, `backend-killed.toml` and `backend-silence.toml` broke no session; the killed backend's phones reconnected in 845 ms at p99.
`third-vanishes.toml` had an excess of 253 there, but the simulator ran 112 ms late at p99.9 beside other work, so that run shows nothing.
Apart from its lost runs, the campaign took 203 core-hours.

## Later runs

[The whole target](the-whole-target.md), [where the time goes](where-the-time-goes.md) and [two million phones with the governor](two-million-with-the-governor.md) have the runs with all the photos.
