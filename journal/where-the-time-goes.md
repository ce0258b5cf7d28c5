# Where the time goes

## The questions, and the runs fixed beforehand

One machine carries only an eighth of `scenarios/pelican.toml`, and cannot show what grows with pairs of machines.

1. **Is today's code worse than cf46680e?** The slice on 30 machines, with the nodes of each in turn, twice each. It also rehearses the command.
2. **Where does the whole job's time go?** `pelican.toml` with nothing thinned, once, on about 250 machines taken as they come. A second run follows only if the first is void, or after a change to the layout that its row names.
3. **The same after the work on watches, overload and cores,** once, and one harder case on the same machines: `bench/scale/third-killed.toml`. Watches double the datagrams that reach balancers,
   so balancers' and phones' machines get 6 cores in place of 4. To tell that from the code, the first table's code is then played once on those machines too.

## How it is counted

`homing sim play` [records](../docs/simulator.md#many-machines) each machine's time from its kernel every second, and `bench/scale/where_time_goes.py` makes the tables.
The machines are guests on shared hosts, their speeds differ twofold, and their traffic passes through a tunnel in user space that takes their own cores. Photos are checked and dropped, so no run here has a store, a ledger or NATS.

- **Phases** are in seconds from their beginning. "Due" is when a phase's last work is scheduled to begin, so the limit is that and a few round trips.
  A machine has finished the start when it is ready, and the ramp when 99.9% of its phones have a session. After a backend's kill, it has finished when 99% of the phones that came back within 40 s have.
  In the other phases it has finished with the last move that began in the phase and crossed it. Moves that never finished are left out of that.
- **Shares** are percentages of the cores of balancers' and backends' machines, until 90% of the machines had finished. *Computing* is the product outside the kernel, and *sending* is the product inside it.
  *Others* is nearly all the tunnel and its devices. *Withheld* is the host's steal. *Idle* is waiting for packets, since nothing else blocks.
  *Queued* is the seconds that the product's threads waited for a core, for each second that they ran. Rows add up to about 105, because threads are also charged for some of the withheld time.
- **Twins** are [bare datagrams](a-control-for-the-machines.md) that cross the same machines at the same instants as each move. They give the least delay that any transport could have had there.

## The first table: 6ea6b351, at full size

It had 2,000,000 phones with all their traffic, 400 backends and default settings, with fat LTO. The file differs from `pelican.toml` only in having 80 balancers, since a machine's link carries about 1 Gbit/s.
There were 230 machines of 4 cores: 70 of phones, 80 of balancers and 80 of backends. They were the least robbed of 250 in a trial of 20 s. The simulator and its phones were of 4a4ff0bb, without LTO.

**The job did not finish. It collapsed at the attack and had not recovered 70 s later.** No session broke and no byte was wrong, but 748,725 of 1,123,297 photos were unfinished at the end.

| | Time | How it was counted |
| --- | --- | --- |
| Took | Over 185 s, unfinished | The run ends 5 s after its load. |
| The limit | About 182 s | The load is paced over 180 s, and its last photo needs about 2 s of radio. |
| Were it not paced: the links | 28 s | 281 GB of photos, over 80 links of 1 Gbit/s. |
| Were it not paced: the product's cores | 11 s | 54 cores for 135 s of full load, on the fleet's 640. That is eight times the slice on one quiet machine. |
| Were it not paced: these balancers' machines | About 125 s | At 15 Gbit/s they had 0.7 of 4 cores idle, so with the tunnel, the edge and the steal they carry about 18. The peak is 17, and the attack adds 2. |

| Phase | Due, s | Half | 90% | Last | Computing | Sending | Disk | Simulator | Others | Withheld | Idle | Queued | The last machine (its role's median) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start, from -12 s | 0 | 1.2 | 2.1 | 2.3 |  |  |  |  |  |  |  |  | phones: withheld 0 (0)%, trial 12 (9) ms, 0 (0) moves, twins 0 (0) ms |
| Ramp, from 0 s | 90 | 90.8 | 91.4 | never | 6 | 6 | 0 | 6 | 33 | 19 | 35 | 1.7 | phones: withheld 57 (6)%, trial 12 (9) ms, 17,284 (17,828) moves, twins 399 (129) ms |
| Steady, from 90 s | 10 | 14.9 | 19.0 | 23.2 | 7 | 8 | 0 | 9 | 38 | 16 | 24 | 1.4 | balancers: withheld 27 (12)%, trial 11 (10) ms, 3,534 (3,814) moves, twins 310 (192) ms |
| Attack, from 102 s | 12 | 26.4 | 33.8 | 52.5 | 8 | 9 | 0 | 10 | 38 | 17 | 22 | 1.4 | phones: withheld 56 (5)%, trial 12 (9) ms, 5,299 (7,176) moves, twins 643 (268) ms |
| Storm, from 105 s | 3 | 19.1 | 26.6 | 38.2 | 8 | 9 | 0 | 10 | 38 | 17 | 22 | 1.4 | phones: withheld 50 (5)%, trial 12 (9) ms, 1,935 (3,388) moves, twins 671 (288) ms |
| Balancer killed, from 110 s | 2 | 12.2 | 19.2 | 44.5 | 8 | 9 | 0 | 10 | 38 | 17 | 22 | 1.4 | phones: withheld 60 (5)%, trial 12 (9) ms, 460 (823) moves, twins 748 (237) ms |
| Backend killed, from 112 s |  | 22.1 | 34.3 | 39.9 | 8 | 9 | 0 | 10 | 37 | 18 | 22 | 1.4 | phones: withheld 19 (11)%, trial 10 (9) ms, 16,565 (16,610) moves, twins 303 (280) ms |
| End, from 170 s | 10 | 14.9 | 15.0 | 15.0 | 8 | 9 | 0 | 10 | 38 | 17 | 22 | 1.4 | phones: withheld 14 (14)%, trial 10 (9) ms, 2,750 (2,886) moves, twins 284 (290) ms |

| Request | Count | p50, ms | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| A move, until its echo | 3,904,588 | 400 | 8,765 | never |
| Its excess over one round trip | 3,904,588 | 354 | 8,716 | never |
| The limit on these machines: bare twins | 3,903,624 | 253 | 1,239 | 2,292 |
| What the radio and the simulator forced | 3,895,856 | 55 | 310 | 1,189 |
| Each move beyond its own twins | 3,903,624 | 69 | 8,237 | never |
| Ping | 25,765,280 | 258 | 5,657 | 16,122 |
| Ping that met a fault | 6,379 | 1,027 | never | never |
| Update | 46,441,521 | 105 | 7,074 | 18,465 |
| Photo | 374,572 | 12,575 | 95,289 | 115,868 |
| Handshake | 2,020,287 | 292 | 2,224 | 8,446 |
| Reconnection | 8,026 | 3,017 | never | never |
| The simulator's own lateness | 769,156,507 | 18 | 21,545 | 71,565 |

| After the ramp | Computing | Sending | Disk | Simulator | Others | Withheld | Idle | Queued |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| phones | 0 | 0 | 0 | 57 | 23 | 12 | 10 | 0.0 |
| balancers | 2 | 10 | 0 | 18 | 45 | 18 | 12 | 1.8 |
| backends | 14 | 7 | 0 | 3 | 30 | 17 | 32 | 1.2 |

P8 was broken 2,202,298 times. The twins were as late for 399,435 of those, late but less so for 1,794,386, and on time for 6,641; the other 1,836 have no twins, as a pause of a photo has none. P4 was broken 695,438 times, P2 221 times and P12 10 times.
The simulator offered only 82% of the photos in time, because the collapse also filled the phones' machines, so the figures from 120 s on are if anything too good.

### What it says

**The machines mostly waited, and the product made the waiting worse.** Computing is under a tenth of the fleet's cores. A bare round trip through the fleet was slow from the first second, because each crossing wakes a dozen threads on robbed cores.
Until 60 s the product was no slower than its twins. Then it parted from them:

| Seconds | Phones sent, Gbit/s | Backends got | Photos a second | Twins' mean, ms | The product's, beyond the radio |
|---|--:|--:|--:|--:|--:|
| 0 to 10 | 1.8 | 2.2 | 363 | 54 | 53 |
| 50 to 60 | 8.8 | 9.5 | 3,120 | 119 | 131 |
| 90 to 100 | 15.8 | 15.0 | 4,790 | 203 | 292 |
| 100 to 110, the attack and the storm | 14.9 | 10.0 | 2,519 | 270 | 966 |
| 130 to 140, all calm again | 23.9 | 7.5 | 557 | 299 | 1,202 |
| 170 to 180 | 31.9 | 9.3 | 846 | 294 | 1,031 |

1. **Balancers that were a little short of CPU shed far more than that.** Their public sockets dropped 117 million of 491 million datagrams. Nearly none was an overflow by the kernel's count, so it was their sieves, and they dropped 17 million more as stale.
   The links lost about 3 million. A balancer ran for under half of each second, and its threads queued for twice that behind the tunnel, on machines with 0.4 to 0.7 of a core idle.
   It took as much CPU at 160 s as at 95, and passed half as many bytes. We first wrote that it had cores to spare, but its packet thread may well have been running or queued all the time.
   One machine shows the like. With 25,000 phones, a balancer that got 0.14 of a core where it needs 0.16 confirmed a fifth of the photos, and with 0.27 to be had it confirmed all. That is one run of each, with a late simulator.
2. **Shed photos do not back off.** Each new photo joins those that are stuck, so phones sent twice what was due, and the backends got half. Phones also raised 451,149 false alarms. Only a bound on the photos in progress can end that loop.
3. **Packets cost, and computing does not.** A balancer spends four fifths of its time in the kernel, and a backend a third. The backends took 59 cores in the steady seconds, against 35 on a quiet machine.
   With many uploads waiting, `Request::arriving` was a worker's busiest function, at 8%.

**The last were last because their hosts robbed them.** In the ramp, the attack, the storm and the balancer's kill, the last machine lost 50 to 60% of its cores, where the median lost 5%. None had more work than its peers.
But the tail is the lesser part: half of the machines were already 16 s late in the storm.

### What went wrong with the measurement

- **P6 was reported broken 506,656 times, and that was the simulator's.** The last shards start near the end of the loopback addresses. With 280 shards they ran past it, and took a second port that the real engine cannot show.
  Replies then reached addresses that had sent nothing. The 1,000 cases that the report lists were all on the last shard, and the two machines with the last two shards had all the surplus violations. It is mended. Up to 14,000 phones lost moves to it, which inflates the worst percentiles.
- **The merge took too long.** Sorting 5 million late moves by troubled links searched lists from end to end. After four minutes we skipped that function with a debugger, so this run has no `late_handovers`. It now bisects.
- We had guessed that the trial would find the robbed machines. Steal in one minute predicts that in the next only loosely, and the worst in the run had passed the trial.

## The second table: 9cc210f0, at half size

**It is not at full size.** A request for 214 machines was refused, and ten minutes later 107 were given. So every count and rate of `pelican.toml` was halved: 1,000,000 phones, 200 backends and 40 balancers.
Each machine of the fleet had the first table's load. There were 27 machines of phones with 8 cores, 40 of balancers with 6 cores and two packet threads, and 40 of backends with 4, taken as they came. All had fat LTO.
The code has watches, the planner, the governor and the cheaper backend. No time was left for the harder case, or for the first table's code on these machines.

**The job finished, and did not collapse.** All the load was offered, no session broke, and 570,818 of 578,394 photos were confirmed.
**That cannot be credited to the code,** because the balancers had half as many cores again, and each machine had half as many peers. Their machines were 43% idle, against 12%.

| | Time | How it was counted |
| --- | --- | --- |
| Took | 183 s for moves; over 185 s for the last 1.3% of photos | The run ends 5 s after its load. |
| The limit | About 182 s | As above. Unpaced, the links would need 29 s and the product's cores about 9. |

| Phase | Due, s | Half | 90% | Last | Computing | Sending | Disk | Simulator | Others | Withheld | Idle | Queued | The last machine (its role's median) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start, from -8 s | 0 | 0.8 | 1.3 | 1.7 |  |  |  |  |  |  |  |  | phones: withheld 0 (0)%, trial 11 (10) ms, 0 (0) moves, twins 0 (0) ms |
| Ramp, from 0 s | 90 | 90.3 | 90.4 | 90.5 | 4 | 4 | 0 | 6 | 24 | 19 | 48 | 1.0 | phones: withheld 33 (18)%, trial 14 (10) ms, 23,468 (23,468) moves, twins 86 (65) ms |
| Steady, from 90 s | 10 | 10.6 | 10.8 | 11.2 | 4 | 5 | 0 | 7 | 29 | 17 | 43 | 0.9 | balancers: withheld 63 (12)%, trial 9 (10) ms, 3,556 (3,610) moves, twins 317 (58) ms |
| Attack, from 102 s | 12 | 12.4 | 12.6 | 12.7 | 5 | 6 | 0 | 7 | 30 | 16 | 40 | 1.0 | balancers: withheld 31 (12)%, trial 11 (10) ms, 6,509 (6,901) moves, twins 1,340 (90) ms |
| Storm, from 105 s | 3 | 5.6 | 6.2 | 7.4 | 5 | 6 | 0 | 8 | 30 | 16 | 39 | 1.0 | balancers: withheld 52 (12)%, trial 11 (10) ms, 3,193 (3,348) moves, twins 275 (106) ms |
| Balancer killed, from 110 s | 2 | 2.4 | 3.0 | 3.8 | 5 | 6 | 0 | 7 | 29 | 17 | 40 | 1.0 | balancers: withheld 56 (9)%, trial 11 (10) ms, 767 (783) moves, twins 303 (72) ms |
| Backend killed, from 112 s |  | 10.2 | 10.5 | 10.7 | 5 | 6 | 0 | 7 | 29 | 17 | 41 | 1.0 | phones: withheld 48 (17)%, trial 11 (10) ms, 21,711 (21,850) moves, twins 129 (79) ms |
| End, from 170 s | 10 | 10.5 | 12.2 | 12.9 | 4 | 5 | 0 | 7 | 29 | 15 | 46 | 0.8 | balancers: withheld 56 (12)%, trial 11 (10) ms, 3,703 (3,703) moves, twins 241 (51) ms |

| Request | Count | p50, ms | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| A move, until its echo | 2,035,903 | 168 | 666 | 1,107 |
| Its excess over one round trip | 2,035,903 | 130 | 609 | 1,051 |
| The limit on these machines: bare twins | 2,035,903 | 120 | 584 | 1,860 |
| What the radio and the simulator forced | 2,035,901 | 44 | 138 | 190 |
| Each move beyond its own twins | 2,035,903 | 11 | 118 | 448 |
| Ping | 13,498,868 | 135 | 491 | 895 |
| Ping that met a fault | 6,861 | 522 | 1,795 | 2,390 |
| Update | 23,128,929 | 53 | 3,553 | 8,528 |
| Photo | 570,818 | 1,265 | 28,426 | 96,207 |
| Handshake | 1,015,478 | 249 | 804 | 1,656 |
| Reconnection | 5,149 | 259 | 1,093 | 1,970 |
| The simulator's own lateness | 303,372,464 | 1 | 54 | 237 |

| After the ramp | Computing | Sending | Disk | Simulator | Others | Withheld | Idle | Queued |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| phones | 0 | 0 | 0 | 23 | 13 | 21 | 47 | 0.0 |
| balancers | 1 | 5 | 0 | 10 | 27 | 18 | 43 | 0.7 |
| backends | 9 | 5 | 0 | 2 | 33 | 13 | 41 | 1.1 |

P8 was broken 169,324 times. The twins were as late for 105,226 of those, late but less so for 63,853, and on time for 88. P4 was broken 48 times. The simulator ran too late to prove P2 and P12.
The backends took 22 cores and the balancers 16. Photos came at 4,100 to 4,500 a second from 90 s on, where 4,170 were due.

- **Moves are within twice the limit of these machines, and far from the goal of 200 ms.** The typical one took 11 ms more than its twins, and the slowest 1% took 118 more, losses on the radio included.
  At p99.9 the twins were slower than the product, because they repeat a lost datagram later than it does. So they are no lower bound there.
- **The last were last because their hosts robbed them,** of 31 to 63% of their cores. None had more work. The tail from 90% to the last was 1.2 s at most.
- **Updates still took 3.6 s at p99, which watches were meant to cure.** Phones sent 41 million watches, where a run on the virtual clock suggests about 150 million.
  Our guess is that stalled nodes call the fleet busy, and phones then stop watching. It was not traced.
- **Photos took 28 s at p99 and 96 s at p99.9,** on machines that were two fifths idle. The slice on like machines had 17 s at p99. Our guess is that credit is cut on the robbed machines. That was not traced either.
- **A crashed backend's phones took 4.3 s at the median and 10 s at p99** to have a new session, which is the time to their next ping. Watches should have cured that too.

## The third table: 74969843, at full size

It had 2,000,000 phones with all their traffic, 400 backends and default settings, and the file again differs from `pelican.toml` only in having 80 balancers. There were 40 machines of phones with 8 cores, 80 of balancers with 6 and two packet threads, and 80 of backends with 5, taken as they came.
The nodes had no LTO. [Two million phones, with the governor](two-million-with-the-governor.md) has the other four runs, and what was mended between them.

**The job finished, and did not collapse.** No session broke, 99.2% of the load was offered, and 1,145,626 of 1,164,028 photos were confirmed. Its machines were larger than the first table's, so the code alone cannot be credited.

| | Time | How it was counted |
| --- | --- | --- |
| Took | 181.5 s for moves; over 185 s for the last 1.6% of photos | The run ends 5 s after its load. |
| The limit | About 182 s | The load is paced over 180 s, and its last photo needs about 2 s of radio. |
| Were it not paced: the links | 33 s | 333 GB from phones, over 80 links of 1 Gbit/s. |
| Were it not paced: the product's cores | 8 s | 52 cores for 135 s of full load, on the fleet's 880. That is eight times the slice on one quiet machine. Here they took 108. |

| Phase | Due, s | Half | 90% | Last | Computing | Sending | Disk | Simulator | Others | Withheld | Idle | Queued | The last machine (its role's median) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start, from -12 s | 0 | 1.0 | 2.8 | 2.9 |  |  |  |  |  |  |  |  | phones: withheld 0 (0)%, trial 12 (10) ms, 0 (0) moves, twins 0 (0) ms |
| Ramp, from 0 s | 90 | 90.4 | 90.4 | 91.8 | 5 | 4 | 0 | 6 | 25 | 19 | 45 | 0.8 | phones: withheld 9 (16)%, trial 9 (10) ms, 32,945 (33,048) moves, twins 141 (95) ms |
| Steady, from 90 s | 10 | 10.5 | 10.8 | 11.4 | 6 | 6 | 0 | 8 | 30 | 17 | 38 | 0.8 | backends: withheld 57 (11)%, trial 20 (10) ms, 3,238 (3,730) moves, twins 382 (119) ms |
| Attack, from 102 s | 12 | 14.4 | 15.9 | 17.6 | 7 | 7 | 0 | 9 | 31 | 16 | 35 | 0.9 | balancers: withheld 32 (13)%, trial 9 (10) ms, 6,916 (7,416) moves, twins 283 (194) ms |
| Storm, from 105 s | 3 | 4.9 | 6.7 | 8.6 | 7 | 7 | 0 | 9 | 31 | 17 | 34 | 0.9 | balancers: withheld 57 (12)%, trial 12 (10) ms, 3,232 (3,622) moves, twins 792 (212) ms |
| Balancer killed, from 110 s | 2 | 4.7 | 6.2 | 9.6 | 7 | 7 | 0 | 8 | 31 | 16 | 35 | 0.9 | balancers: withheld 35 (12)%, trial 9 (10) ms, 795 (846) moves, twins 238 (192) ms |
| Backend killed, from 112 s |  | 6.0 | 7.9 | 10.5 | 7 | 7 | 0 | 8 | 30 | 16 | 36 | 0.9 | phones: withheld 14 (13)%, trial 8 (10) ms, 30,219 (29,772) moves, twins 149 (154) ms |
| End, from 170 s | 10 | 10.7 | 11.1 | 11.5 | 6 | 6 | 0 | 8 | 29 | 18 | 38 | 0.9 | backends: withheld 51 (12)%, trial 10 (10) ms, 3,665 (3,762) moves, twins 209 (126) ms |

| Request | Count | p50, ms | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| A move, until its echo | 4,155,574 | 218 | 911 | 1,852 |
| Its excess over one round trip | 4,155,574 | 175 | 858 | 1,800 |
| The limit on these machines: bare twins | 4,155,573 | 165 | 938 | 2,474 |
| What the radio and the simulator forced | 4,155,572 | 45 | 151 | 281 |
| Each move beyond its own twins | 4,155,573 | 11 | 149 | 661 |
| Ping | 26,997,226 | 158 | 614 | 1,435 |
| Ping that met a fault | 3,354 | 555 | 2,580 | 4,760 |
| Update | 46,516,998 | 62 | 2,059 | 11,313 |
| Photo | 1,145,626 | 1,252 | 46,465 | 80,609 |
| Handshake | 2,027,622 | 269 | 1,129 | 5,050 |
| Reconnection | 5,146 | 362 | 2,939 | 6,779 |
| The simulator's own lateness | 875,959,269 | 1 | 220 | 840 |

| After the ramp | Computing | Sending | Disk | Simulator | Others | Withheld | Idle | Queued |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| phones | 0 | 0 | 0 | 34 | 17 | 17 | 37 | 0.0 |
| balancers | 3 | 7 | 0 | 13 | 29 | 18 | 35 | 0.9 |
| backends | 11 | 5 | 0 | 2 | 30 | 17 | 39 | 0.8 |

- **Up to the 90%, the machines mostly waited or carried the tunnel.** The product computed for 6 to 7% of the time after the ramp, and sent for as long. The tunnel took 30%, the hosts withheld 17%, and 35 to 38% was idle. Nothing was on disk.
- **Moves are within twice the limit of these machines, and nine times the goal.** The typical one took 11 ms more than its twins, and the slowest 1% took 149 more.
- **The last were mostly last because their hosts robbed them.** In five of the seven phases after the start, the last machine lost 32 to 57% of its cores, where the median lost 12%. The other two were machines of phones with the usual steal and work, and were not traced. The tail from 90% to the last was 3.4 s at most.
- **Updates and photos are far from the limit.** They took 2.1 and 46 s at p99, where bare twins took 0.9. Workers hold both back when they see a queue, and these machines always show one.

### The harder case

A third of the balancers and backends are killed at 105 s, for good. The shares include the dead balancers' idle machines. Before the mends this run collapsed.

| Phase | Due, s | Half | 90% | Last | Computing | Sending | Disk | Simulator | Others | Withheld | Idle | Queued | The last machine (its role's median) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start, from -12 s | 0 | 1.1 | 1.6 | 2.5 |  |  |  |  |  |  |  |  | phones: withheld 0 (0)%, trial 14 (10) ms, 0 (0) moves, twins 0 (0) ms |
| Ramp, from 0 s | 90 | 95.4 | 96.6 | 97.8 | 6 | 4 | 0 | 6 | 25 | 21 | 42 | 1.0 | phones: withheld 24 (19)%, trial 8 (10) ms, 33,045 (33,003) moves, twins 195 (105) ms |
| Steady, from 90 s | 15 | 16.3 | 20.9 | 25.6 | 7 | 6 | 0 | 8 | 29 | 17 | 37 | 0.9 | backends: withheld 61 (14)%, trial 12 (10) ms, 4,541 (5,530) moves, twins 487 (134) ms |
| Balancer killed, from 105 s | 2 | 8.4 | 12.5 | 16.5 | 9 | 6 | 0 | 8 | 26 | 15 | 40 | 0.8 | balancers: withheld 72 (10)%, trial 15 (10) ms, 96 (470) moves, twins 4,256 (444) ms |
| Backend killed, from 105 s |  | 23.1 | 23.5 | 24.4 | 8 | 6 | 0 | 8 | 26 | 15 | 41 | 0.8 | phones: withheld 43 (14)%, trial 13 (10) ms, 26,776 (27,616) moves, twins 491 (421) ms |
| End, from 160 s | 10 | 11.9 | 12.6 | 14.9 | 6 | 5 | 0 | 8 | 26 | 17 | 42 | 0.7 | balancers: withheld 69 (12)%, trial 15 (10) ms, 4,106 (5,514) moves, twins 2,884 (218) ms |

The tail is again short beside the phase. Half of the phones' machines needed 23 s to have 99% of their orphans back, because workers with full links book new clients up to 20 s ahead.

## What stands in the way

[The latest table](the-tail-on-many-machines.md) follows the cures for what this section names.

The hosts withhold a sixth of the cores, and the tunnel takes three times the CPU that the product does. Bare twins alone miss the goal at p99, so these machines cannot show it met.
What they can show is the product's distance from its twins, and that is now in updates and in the photos' tail. Both come from workers that hold work back on robbed machines, [whose sessions stay where they are](two-million-with-the-governor.md#what-stands-in-the-way).

## The slice, beside cf46680e

It ran on 30 machines, with 12 balancers, the same simulator and no LTO. Hosts withheld a fifth of the cores.

| Nodes | Excess p50; p99.9, ms | Twins' | P8: twins as late; less so; on time | P4 | Cores of backends; balancers |
|---|---|---|---|--:|---|
| 6ea6b351 | 116; 499 | 107; 452 | 1,148; 2,475; 7 | 2 | 7.6; 3.8 |
| cf46680e | 111; 493 | 103; 401 | 1,039; 2,680; 4 | 0 | 7.4; 3.7 |

That is no difference. A second pair was played, and its reports were lost when the machines were given back before they had been copied.

## The slice on one quiet machine

Each row is three runs on 32 cores, with fat LTO, in turn with the row of cf46680e above it.

| Commit | Backends' cores | Balancers' | Simulator's | Excess p99.9, ms | Update p99, ms | Promises |
|---|---|---|---|---|---|---|
| cf46680e | 4.66, 4.41, 4.51 | 2.34, 2.13, 2.28 | 9.4, 8.7, 9.2 | 151, 150, 150 | 3,969, 3,969, 3,967 | Kept |
| 6ea6b351, the cures of known bugs | 4.47, 4.34, 4.49 | 2.22, 2.21, 2.33 | 8.9, 8.9, 9.2 | 150, 150, 151 | 3,957, 3,963, 3,957 | Kept |
| cf46680e | 4.57, 4.18, 4.45 | 2.51, 2.32, 2.45 | 9.6, 8.7, 9.2 | 153, 151, 153 | 3,969, 3,949, 3,961 | Two runs were late |
| 2e854a63, with watches and the small path | 3.78, 3.42, 3.67 | 3.22, 3.02, 3.33 | 13.2, 12.8, 13.7 | 161, 153, 156 | 1,083, 660, 709 | All three were late |
| cf46680e | 4.31, 4.18, 4.27 | 2.30, 2.17, 2.16 | 8.9, 8.5, 8.5 | 150, 149, 150 | 3,979, 3,969, 3,965 | Kept |
| 219d3827, with paced watches, one public address and the balancers' governor | 3.32, 3.47, 3.40 | 3.08, 3.16, 3.06 | 11.4, 12.0, 11.6 | 151, 152, 152 | 171, 169, 175 | Kept |

The cures cost nothing. Watches then spend in the balancers all that the backends had saved, since 12 to 14 million of them come beside 17 million other datagrams.
They also cost the simulator four more cores, so it runs late and no longer proves P2, P8 or P12 on this machine. Its first run offered only 91% of the load.

In the last row the simulator is on time again, 12 to 15 ms late at p99.9. Most of that row's gain in updates corrects the simulator, which had given each balancer its own public address.
The fleet's cores are still where cf46680e's were. That code has not run at full size, so the balancers' governor is not yet shown to cure the first table's collapse.
