# The tail, on many machines

## The questions, and the runs fixed beforehand

With two million phones, [updates took 8 to 17 s at p99.9](two-million-with-the-governor.md) where bare probes took 2.3 to 2.9. The slice on one machine of 32 cores takes 0.8 s, so one machine does not show that tail, and cannot say what causes it.

1. **Where does a late update wait, and what causes each breach of P4?** A quarter of `pelican.toml` on 50 machines, which is the least that has many robbed ones among them. Each has the load that it has at full size. The nodes of b17a84e4 play it once, and then those of any cure that is ready.
2. **Does the whole target hold on machines of the size on which it once collapsed?** `pelican.toml` with 80 balancers, on 80 machines of 4 cores for balancers, as many for backends, and 40 of 8 cores for phones. The new nodes and those of b17a84e4 play it once each.
3. **What does the loss of a third at the peak cost there?** `bench/scale/third-killed.toml`, once, with the new nodes.

A run is repeated only if it is void.

The quarter did not show the tail, so one more run was fixed after it: **b17a84e4's nodes at full size,** before any cure, to answer the first question.

The first request for 200 machines was refused, so that run was made at half size on 100, beside the first cure and the loss of a third. The full size was given 45 minutes later.

## Every run

Each column is one run, with no LTO. Balancers' and backends' machines had 4 cores, and each balancer two packet threads. The runs of one size shared their machines.
**The hosts withheld only 4 to 12% of the cores, where they had withheld 17%.** So no figure here can be set beside [the earlier ones](two-million-with-the-governor.md), and only b17a84e4 on the same machines is a fair control.
5bc660ed has [the cure for held updates](updates-on-robbed-machines.md), and eb8dfae9 also that for [shed watches](bugs/robbed-balancer-sheds-watches.md). Both have the other changes of their time too.

| Times are in ms | Quarter, b17a84e4 | Half, b17a84e4 | Half, 5bc660ed | Half, a third killed, 5bc660ed | Whole, b17a84e4 | Whole, eb8dfae9 | Whole, a third killed, eb8dfae9 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Sessions broken | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| A move's excess at p99.9 | 302 | 452 | 451 | 549 | 667 | 709 | 1,498 |
| That of its bare twins | 252 | 410 | 404 | 438 | 549 | 589 | 1,149 |
| An update at p99; p99.9 | 139; 891 | 173; 1,087 | 167; 951 | 328; 5,059 | 272; 3,508 | 217; 905 | 589; 4,661 |
| That p99.9 over the twins' | 3.5 | 2.7 | 2.4 | 11.6 | 6.4 | 1.5 | 4.1 |
| A bare round trip on an update's hops, at p99.9 | 160 | 280 | 260 | 280 | 340 | 320 | 520 |
| Updates whose session ended first, which those leave out | 1,360 | 1,815 | 1,961 | 199,733 | 2,947 | 1,477 | 333,887 |
| A photo at p99 | 2,638 | 2,548 | 2,699 | 14,795 | 31,392 | 14,279 | 34,800 |
| Photos unfinished, 5 s after the load | 0 | 103 | 74 | 2,005 | 1,561 | 1,797 | 105,205 |
| P4; of those, excused | 0 | 0 | 0 | 11; 0 | 32; 0 | 18; 9 | 363; 1 |
| P12; of those, excused | 0 | 28; 27 | 303; 230 | 0 | 46; 44 | 826; 374 | 17; 17 |
| Datagrams dropped at balancers' sockets, millions | 0.06 | 7.2 | 6.3 | 35.6 | 19.0 | 10.0 | 82.2 |
| The simulator's lateness at p99.9 | 42 | 119 | 263 | 149 | 409 | 8,368 | 23,069 |

In the whole run of eb8dfae9 the simulator fell up to 10 s behind, and offered 98.9% of the load. Its lateness is the cause of 427 of the breaches of P12, and eight moves never finished, which were not traced.
Two runs were void before they began. In one, [a backend found no ledger](bugs/sightings.md). In the other, machines began the next run before the first had ended.

## Where the slowest updates waited

These are the mean milliseconds of the slowest 0.1%, [by cause](a-cause-for-each-late-update.md).

| Cause | Half, b17a84e4 | Half, 5bc660ed | Whole, b17a84e4 | Whole, eb8dfae9 |
|---|--:|--:|--:|--:|
| Held in a worker that was full | 21 | 0 | 2,417 | 169 |
| The phone's address had gone, and its watch was shed or unanswered | 2,401 | 1,987 | 1,483 or more | 520 |
| Its watches had been slowed | 0 | 0 | 236 | 0 |
| It had not yet watched or spoken | 537 | 588 | 764 | 583 |
| The move itself | 215 | 217 | 141 | 223 |
| **The whole wait** | 3,259 | 2,885 | 5,482 | 1,662 |

**Our first guess was only half of it.** We blamed workers that hold updates, and cured that first. At half size it gained next to nothing, because few workers were full there. The largest cause was about six robbed balancers of 40, which shed their watches for minutes although that saved them almost no CPU.
At full size both causes were large, and both fell. The two cures ran there only together, so the table's rows are the only measure of each.

## Where the time goes, at full size

This is the run of eb8dfae9, counted [as before](where-the-time-goes.md#how-it-is-counted). It took 181 s for moves, and over 185 s for the last 0.15% of photos. The limit is about 182 s, since the load is paced.

| Phase | Due, s | Half | 90% | Last | Computing | Sending | Disk | Simulator | Others | Withheld | Idle | Queued | The last machine (its role's median) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start, from -11 s | 0 | 0.9 | 1.4 | 1.7 |  |  |  |  |  |  |  |  | phones: withheld 0 (0)%, trial 11 (9) ms, 0 (0) moves, twins 0 (0) ms |
| Ramp, from 0 s | 90 | 90.3 | 90.5 | 96.5 | 7 | 5 | 0 | 7 | 34 | 8 | 43 | 1.0 | phones: withheld 38 (6)%, trial 9 (9) ms, 32,400 (33,162) moves, twins 114 (58) ms |
| Steady, from 90 s | 10 | 10.4 | 10.5 | 10.7 | 7 | 7 | 0 | 10 | 39 | 6 | 33 | 1.2 | balancers: withheld 16 (5)%, trial 12 (9) ms, 3,689 (3,874) moves, twins 145 (77) ms |
| Attack, from 102 s | 12 | 12.6 | 13.1 | 13.6 | 8 | 8 | 0 | 10 | 40 | 7 | 28 | 1.3 | balancers: withheld 12 (9)%, trial 11 (9) ms, 6,591 (7,215) moves, twins 223 (140) ms |
| Storm, from 105 s | 3 | 4.1 | 5.3 | 7.2 | 9 | 9 | 0 | 11 | 40 | 7 | 26 | 1.3 | balancers: withheld 31 (11)%, trial 13 (9) ms, 2,949 (3,471) moves, twins 283 (164) ms |
| Balancer killed, from 110 s | 2 | 2.6 | 2.7 | 3.4 | 9 | 8 | 0 | 10 | 40 | 7 | 28 | 1.3 | backends: withheld 38 (2)%, trial 11 (9) ms, 683 (742) moves, twins 223 (119) ms |
| Backend killed, from 112 s |  | 3.8 | 4.9 | 6.8 | 8 | 8 | 0 | 10 | 40 | 6 | 30 | 1.3 | phones: withheld 26 (4)%, trial 11 (9) ms, 30,086 (29,854) moves, twins 106 (72) ms |
| End, from 170 s | 10 | 10.4 | 10.6 | 10.8 | 6 | 6 | 0 | 9 | 39 | 6 | 35 | 1.1 | balancers: withheld 39 (4)%, trial 7 (9) ms, 3,583 (3,837) moves, twins 210 (73) ms |

| Request | Count | p50, ms | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| A move, until its echo | 4,159,820 | 179 | 527 | 771 |
| Its excess over one round trip | 4,159,820 | 143 | 464 | 709 |
| The limit on these machines: bare twins | 4,159,815 | 127 | 388 | 589 |
| What the radio and the simulator forced | 4,159,812 | 43 | 135 | 215 |
| Each move beyond its own twins | 4,159,815 | 14 | 144 | 290 |
| Ping | 26,966,785 | 141 | 362 | 582 |
| Ping that met a fault | 3,525 | 345 | 1,178 | 3,383 |
| Update | 46,516,613 | 55 | 217 | 905 |
| Photo | 1,162,347 | 909 | 14,279 | 36,766 |
| Handshake | 2,015,236 | 247 | 780 | 1,859 |
| Reconnection | 5,067 | 312 | 2,386 | 4,293 |
| The simulator's own lateness | 862,750,779 | 1 | 1,348 | 8,368 |

| After the ramp | Computing | Sending | Disk | Simulator | Others | Withheld | Idle | Queued |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| phones | 0 | 0 | 0 | 34 | 17 | 8 | 44 | 0.0 |
| balancers | 3 | 8 | 0 | 16 | 41 | 7 | 27 | 1.6 |
| backends | 11 | 5 | 0 | 3 | 38 | 6 | 40 | 0.9 |

The product computed and sent for under a fifth of the time, and the machines' tunnel took 40%. In six of the seven phases after the start, the last machine had lost at least twice the median's share of its cores.

| The 18 breaches of P4 | Count |
|---|--:|
| Probes were as late | 9 |
| Dropped, while the backend counted `overloaded` | 5 |
| Dropped, while the balancer counted `public_queue_full` | 2 |
| An answer was lost or stuck between machines, and no probe was | 2 |

None was a misroute. The last two are unexplained.

## What stands in the way

- **A rebound phone is hidden until it next watches.** That is now the largest part of the tail, and the slice has it too, with 0.8 s at p99.9 on one quiet machine. Only more frequent watches shorten it.
- **Balancers still shed watches** during a flood, and while they cut uploads. After the loss of a third that is still half of the tail, and full workers are a fifth, so updates take four times as long as the twins. The survivors did not work off the waiting photos, and 10% were unfinished.
- **After that loss, one machine of phones never got its 16,500 orphans back,** while the other 39 did. Its host withheld over half of its cores, and its simulator probably ran the 30 s late that the report shows, which is longer than a handshake may take. That was not traced. Of the 363 breaches of P4, 230 met a counted drop, and 83 were losses that nothing explains.
- **Moves take 1.2 times as long as their twins,** in both versions. The earlier 0.8 came from twins that were far slower on worse machines.
- **Photos' tail is 14 s at p99,** and 0.15% were unfinished. Their waits have not been split by cause.
- The cures have met heavily robbed machines only on the virtual clock.
