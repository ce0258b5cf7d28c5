# Fewer cores for a whole fleet

## The problem

The goal was that `pelican-slice.toml` should take a quarter fewer cores than at 393e0ae, with the same handovers and photos. When this work began it
took 10 to 20% more.

Unless it says otherwise, a figure here is from *the tenth*: the slice's steady load on 25,000 phones, 5 backends and 2 balancer threads, for 14 s, built
without LTO. The runs were made in turn on one 8-core guest. Two runs of one binary differ by 5 to 10%, and by a factor of two when the host is busy.

## The packets

These are thousands a second for the slice, scaled from a trace of 216 phones over 295 s (`homing sim seeds FILE --trace 0-215`).

| Kind | To the fleet | From it | The fewest, both ways |
|---|---|---|---|
| Photos | 191 | | 186 |
| Their acknowledgements and receipts | 1 | 20 | 7, with one for each flight |
| Pings and updates | 25 | 41 | 66 |
| Their acknowledgements | 44 | 26 | 66 |
| Moves | 16 | 17 | 15, with nothing sent twice |
| All | 277 | 104 | 340 |

So the job needs nine tenths of what it sends. The rest buys quick handovers under loss, and a sender that sees its queue in time.

By [the receive benchmark](#past-the-socket), a lone datagram costs about 5.1 µs to send and 1.3 to receive. In a run of 16 it costs 0.75 and 0.5.
That gives an estimate of the floor that the kernel sets, on that machine:

| | Thousands a second | µs each, balancer and backend | Cores |
|---|---|---|---|
| Small datagrams in: received, sent and received | 86 | 7.7 | 0.7 |
| Datagrams out: sent, received and sent | 104 | 11.5 | 1.2 |
| Photos, in runs; one at a time | 191 | 1.8; 8.7 | 0.3; 1.7 |

The floor is 2.2 to 3.6 cores, where 393e0ae took about 9 on a quiet one.

## The profile

A balancer thread spent 55% in `sendmmsg`, 14% in `recvmmsg`, 9% in sleeping and polling, and 22% in its own code.

A worker spent only 20% in the kernel, and the rest was flat. No function had over 3%, and even those of a few instructions had half a percent. It served
about seven datagrams each time that it woke, and we take the cost to be that of cold caches, for code as much as for data.

## What was tried

| Change | Balancers | Backends | Median handover delay beyond the network's, ms | Kept |
|---|---|---|---|---|
| 393e0ae | 0.39, 0.39 | 0.71, 0.73 | 3.7 | |
| The start: a worker gathers for 1 ms, and a balancer for 0.5 | 0.39, 0.36 | 0.77, 0.66 | 3.6 | |
| Sessions loaded ahead, but not their keys | 0.37, 0.40 | 0.70, 0.73 | 3.6 | See below |
| ... and their table in huge pages | 0.39, 0.39 | 0.72, 0.73 | 3.6 | See below |
| ... and a quiet session's packet acknowledged at once (98bd44b) | 0.39, 0.39 | 0.70, 0.73 | 3.6 | No: within the noise |
| ... and a worker gathering for 3 ms | 0.39, 0.38 | 0.55, 0.51 | 5.5 | Yes |
| ... and a balancer for 1.2 ms | 0.30, 0.30 | 0.55, 0.54 | 7.2 | Yes |
| ... and bulk data acknowledged five times a round trip, to speed photos up | 0.32, 0.33 | 0.58, 0.62 | 7.2 | No: they were no faster |
| 4 ms and 1.5 ms instead | 0.29, 0.30 | 0.51, 0.52 | 8.3 | No: the excess at p99.9 rose by 6 to 10 ms |
| The whole heap in huge pages, from the start's row | 0.43, 0.36 | 0.85, 0.68 | 3.7 | No |

**Gathering** is nearly all of the gain, and it is bought with delay. Both waits shorten as traffic grows. A worker waits for 64 datagrams, but for at least
1 ms, and a balancer thread for 28 runs. So a busy worker behaves as it did, and neither waits at all for a few sessions.

**Loading ahead** showed nothing while the keys, which lie in four boxes outside the session, were left out. With them, an echo at 10,000 a second among
5,000 sessions went from 22.9, 23.9 and 21.2 µs to 18.4, 19.9 and 17.2, side by side with LTO. That includes the huge pages. It made it
needless to hold the keys inside the session again, which had meant finding each by its heap address.

**Receiving** now sets up only the message headers that the last call filled, where it rewrote all 64. That function had 2% of a balancer and 0.9% of a
worker. It was not timed by itself.

**A convoy** (a83f5bb) held an upload's datagrams at the balancer, so that they left as one run. It gained 0 to 3% at 8 ms and 5% at 16 ms, and photos took
785 ms instead of 730. The kernel's count of sends shows why: it fell by only 5%. Without the convoy 707,000 datagrams already made two hops in 957,000
sends, so most of the photos' datagrams were arriving joined. Where a real network spreads them out, a convoy could gain more.

## Past the socket

`bench/run receive` (in commit c18dcb62, and deleted since) timed three ways to receive over a veth pair. These are ns of CPU a datagram, as the median (range) of five rounds on a busy machine.

| Datagrams | Way | Receiver | Receiver and sender |
|---|---|---|---|
| 100 bytes | `recvmmsg` | 1,273 (1,185-1,569) | 6,427 (5,734-7,293) |
| | io_uring | 1,396 (1,153-1,613) | 7,198 (5,869-7,363) |
| | AF_XDP | 637 (615-772) | 5,240 (4,880-6,029) |
| 1,400 bytes | `recvmmsg` | 1,654 (1,535-1,719) | 7,088 (6,946-7,203) |
| | io_uring | 1,667 (1,518-1,891) | 7,050 (6,869-7,482) |
| | AF_XDP | 707 (701-820) | 5,326 (5,071-5,952) |
| 1,400 bytes, in runs of 16 | `recvmmsg` | 512 (369-599) | 1,265 (1,081-1,432) |
| | io_uring | 564 (408-626) | 1,196 (952-1,429) |
| | AF_XDP | 500 (415-514) | 2,094 (1,928-2,399) |

io_uring gains nothing. AF_XDP halves the receiver's cost for lone datagrams, but it loses runs, and a veth cannot show its zero-copy mode. Receiving is
4% of a worker and 14% of a balancer, and a worker's whole time in the kernel is 20%. So neither way can give the job a third, and neither was adopted.
A balancer with privileges already has [XDP](balancer-packet-path.md#xdp).

## The result

The tenth, five runs of each in turn on a shared Zen 5 guest, at a raised priority:

| | 393e0ae | 44ad5a6 |
|---|---|---|
| Cores | 1.05, 1.09, 1.18, 1.02, 1.00 | 0.80, 1.01, 0.96, 0.80, 0.83 |
| Handover excess at p99.9, ms | 141, 140, 143, 143, 141 | 144, 148, 148, 151, 148 |
| Median photo, ms | 733, 718, 723, 724, 738 | 691, 685, 675, 679, 677 |

That is about a fifth fewer cores, and not a quarter. Gathering for 4 and 1.5 ms gave 0.71 of 393e0ae on the quiet guest, but only 0.84 on this one.

**The gain needs cores to spare.** A thread that waits for a core already finds a batch when it wakes. With three fleets side by side on a saturated machine,
and 4 and 1.5 ms, the new code took 0.87 to 0.97 of the old. Its median photo took 0.9 to 4.5 s against 0.8 to 1.1, probably because it read those waits as
overload and made uploads take turns.

**The whole slice takes 21% fewer cores** at fecb14d on an idle guest, and the tenth 22% ([results](../docs/results.md#backends)). Its first runs showed no gain. They were of 86499a3, which gathers for 4 and 1.5 ms and does not load ahead, on a 32-core guest whose
processors waited 270 to 570 s for the host in each run. All six broke P8, and the simulator was late or overloaded in each, so they prove nothing about handovers.

| In turn | 393e0ae | 86499a3 |
|---|---|---|
| Cores | 11.1, 11.4, 12.7 | 10.7, 12.3, 12.7 |
| Handover excess at p99.9, ms | 339, 337, 271 | 755, 867, 1,002 |
| The simulator's lateness at p99.9, ms | 154, 58, 178 | 695, 830, 496 |
| Median photo, ms | 833, 783, 779 | 840, 934, 991 |
| Backend bytes a session | 5,073, 5,029, 5,045 | 5,817, 5,960, 5,979 |

A lone backend's upload costs 0.78 of quiche's and its move 0.51, where the goal is 0.5. For uploads,
[a loop that only receives and decrypts](backend-cost.md#the-fourth-round-is-half-of-quiches-upload-there-to-be-had) already costs half of quiche's.

## The second round

Two more aims joined the first: to win back the 4 ms that gathering had added to the handovers' 99.9th percentile, and the 900 bytes that a session had grown by.

A worker's four system calls a beat were all needed, and its other threads took under 1%. Three quarters of its time was in user space, over some 2,000 cache lines of code.
A third of that fell on single instructions that wait for memory, at about 1 µs a miss. Collapsing its heap into huge pages changed nothing (201 against 199 ms a second).

### A worker's misses and bytes

The shares are of a worker's profile before the change. The bytes are from the sizes of types, and from walking the heap of a worker with 5,000 sessions.

| Change | Stalls that it was aimed at | Bytes a session |
|---|---|---|
| The courier's deadlines in the worker's timer wheel, and no tokio timer in its task | 1.1% | -256, and less waste from alignment |
| The hub's entries in a table by key, with one event inline | 3.3% | -200 |
| The task and the courier's state loaded when an event is delivered | 2.3% | +16 |
| Two streams inside the session, each 48 bytes smaller, and further ones loaded ahead | 1.7% | -170 |
| A light worker loads uploading sessions ahead too, since after 3 ms they are cold | 1.8% | |
| One shared copy of a driver's name; lists that are nearly always empty take a word | | -200 |
| No huge pages for a worker's first 8,000 sessions | | -200, by the mean rounding |

The first five were timed only together, and with the express socket below. Side by side with 10,000 phones, two workers went from 152 to 130 ms of CPU a second, in one run.

### Where the waiting is

Two changes tried to shorten the wait without more wake-ups.

- **Narrowing.** A balancer gives a light load to as few threads as keep each under half busy, by a program on its group of sockets. Each then finds a batch sooner.
- **An express socket** (94b25d9). Such a program put datagrams of 50 to 120 bytes, which is what a move waits on, in a worker's second socket. One that came there ended
  the nap, and the naps between them lasted 5 ms.

These are of the whole slice on an idle 32-core guest, with thin LTO, in the order 1, 4, 2, 3, 5, 6, 4, 1. Rows 2 to 6 have the first five changes above.

| | | Backends | Balancers | Median excess, ms | p99.9 |
|---|---|---|---|---|---|
| 1 | 393e0ae | 5.85, 6.19 | 3.88, 4.02 | 46.4, 47.0 | 143.6, 144.4 |
| 2 | Neither | 4.36 | 3.45 | 50.1 | 147.5 |
| 3 | Narrowing | 4.30 | 3.36 | 49.1 | 146.7 |
| 4 | Both | 4.63, 4.77 | 3.49, 3.59 | 47.3, 47.2 | 146.0, 146.0 |
| 5 | Both, and a balancer thread waits for 50 runs instead of 28 | 4.58 | 3.14 | 48.1 | 146.4 |
| 6 | Both, with 40 runs, threads 60% busy and naps of 6 ms | 4.57 | 3.35 | 47.7 | 146.9 |

**The express socket was taken out.** It won back most of the median, but only 0.7 ms of the tail, for 7% more cores. We had assumed that the slowest handovers were like
the others. Many are probably in mid-upload, where the move's packets are full-sized and rang no bell.

Narrowing by itself saved 1 ms and almost no CPU, where we had expected warm caches to save a third. The busier threads woke as often as all had before, and rows 4 and 5 put a
balancer's wake-up at about 50 µs. So a thread now waits for 64 runs, which spends most of that millisecond on cores. After a sleep it also reads without polling first, which took
`ppoll` from 4.4% of its profile to 1.6%.

With no gathering at all, on the virtual clock, these networks give a p99.9 of 136 ms. What is above that trades against cores. A millisecond of handover costs 0.3 to 0.5 cores of the
slice, whether it is bought at the workers or at the balancers. We found no way to have both, and chose the cores.

### The outcome

The slice at 0162af4, in turn with 393e0ae and with thin LTO. The host was busier than above, and withheld 21 to 91 s of CPU time in a run.

| | 393e0ae | 0162af4 |
|---|---|---|
| Backends' cores | 6.61, 6.73 | 4.29, 3.83 |
| Balancers' cores | 4.08, 4.12 | 2.82, 2.56 |
| Handover excess at p99.9, ms | 144.9, 144.4 | 147.7, 156.2 |
| ... at p99, in mid-upload | 150, 147 | 168, 175 |
| Backend bytes a session | 4,725, 4,608 | 4,604, 4,685 |

That is 33 and 41% fewer cores. In the last run the simulator was once 328 ms late, and the balancers' sockets dropped 1,189 datagrams. Narrowing probably had a part
in that, since fewer sockets hold what comes during a stall. We have not found why handovers in mid-upload are slower.

### What was not built

- **Several packets in one tunnel datagram.** A balancer thread has about one run for each worker in a turn, so there is little to join. The other way it might save 3%, and XDP could not unpack it.
- **Fewer soundings.** They are about 2% of the slice, most of it in waking a balancer's control thread, but they are how a worker learns of a queue in time.
- **A lone backend's upload.** The kernel has 57% of it, and the cipher 11%. The loop that only receives and decrypts took 0.52 of Homing's time in the same run.

## Narrowing onto another process's sockets

The kernel's program picks a socket by its place among all that share the address. With direct return on one machine, backends' sockets share it too, and a balancer that restarted came after them. It then
lost every packet for 4 s in the audit, until a backend left. A balancer now narrows only if its address was vacant when it started.
