# The small path: what a light worker pays for, and what was taken off it

The goal was half of a backend's CPU in the slice, with handovers within 155 ms at p99.9. **It was missed.** A plain release build takes 0.82, and the package's takes 0.69.
Of that, 0.88 is bought with 2 ms of delay. A session still takes as many bytes as it did.

## Method

A fiftieth of the slice's steady load is one backend with 5,000 phones. Three to six such fleets ran side by side on a few cores of a busy Zen 4 guest at 2.6 GHz, each with its own copy of its binary.
A figure is a backend's CPU time over the first fleet's, for each round of 12 to 30 s. An unchanged pair gave 0.94 to 1.11 until workers were dealt to the cores afresh every 150 ms, so **a gain under 5% is not proven.**
The whole slice, with its attacks and deaths, was not part of these runs.

Two traps spoiled early runs. `perf record` adds about a fifth to the process that it watches, which once made fat LTO seem worthless. And processes that share one file keep each other's code warm: a build without LTO that ran alone seemed 1.49 times as dear.

## Where the time goes

A worker woke 250 times a second, and spent 350 µs on some 30 datagrams. With 750 sessions it still spent 216 µs, on 8. **So about half of the cost is for each beat, and not for each datagram.**
A program that only sleeps for 6 ms, receives one datagram and sends one takes 59 µs.

The profile falls on 4,500 instructions in 278 pages. The top hundred have 27%, and most of those wait for memory. The rest are spread thinly over all the code that runs.

A chain of 2,000 jumps shows what a nap does. It takes 3 to 10 µs hot. After 4 ms of sleep it takes 50 µs if it lies in 128 kB, 140 in 400 kB, and 570 in 8 MB. Loading its lines first cut the last to 130 to 190.
We concluded that page walks were the cost, and that ordering functions and loading them ahead would give 0.7. That was wrong:

| With 4 ms beats | Pages sampled | Ratio |
|---|--:|---|
| Fat LTO | 278 | 1 |
| The 2,242 hottest lines loaded after each nap, without LTO | | 0.98, 1.08 |
| Code copied to huge pages, which ends its sharing, without LTO | | 1.17, 1.22 |
| The heap in huge pages | | 0.97, 1.00 |
| Functions ordered by a profile | 145 | 0.96, 0.97 |
| ... and their pages loaded after each nap | | 1.00, 1.02 |
| Basic blocks ordered and split too, which halves the taken branches | 92 | **0.89, 0.86** |
| ... and their pages loaded after each nap | | 0.89, 0.94 |

Fifty processes share the code, so it stays in the last cache. What seems to be lost in a nap is the branch predictor's state, and without that the processor cannot fetch ahead. This guest has no counters to prove it.

**Pings alone are not under half of their cost.** With nothing but 500 pings a second, a worker went from 0.032 of a core to 0.025, of which the bare wake-up is 0.010.
Such a load is nearly all beat: the runtime's parking, the socket's batch, the tunnel, the listener and the timers each run once, cold, for two or three packets. A shorter `Connection` would not touch those, so we did not restructure it.

## Each change

These were built without LTO. Each row is over the row above it.

| Change | Rounds | Kept |
|---|---|---|
| The worker calls the courier, with no task in between | 0.93, 0.98, 0.93 | Yes |
| Keys inside the session, one cached key for each direction, and short messages queued without allocating (timed together) | 0.95, 0.94, 0.88 | Yes |
| A beat of 6 ms | 0.92, 0.93, 0.89 | Yes |

These are each over all three.

| Change | Rounds | Kept |
|---|---|---|
| A convoy: an upload's packets stay unread until their acknowledgement is due | 0.95, 0.98, 0.92 | No. It had cost 3 ms at the handovers' tail on the virtual clock, and the beat buys more with that. |
| An upload's reader wakes for 32 kB | 0.97, 1.01, 0.95 | No: not proven, and it needs a timer |
| Napping without the runtime's `epoll` | 1.01, 0.96, and a disturbed round of 1.23 | No. It would also delay a gateway's own sockets. |
| Loading the ranges received and the packets in flight ahead | 1.05, 1.00, and the disturbed round of 1.20 | No |
| A balancer keeps each worker's datagrams until the step in which it wakes ([the patch](departures.patch)), with 16 backends of 750 phones | Balancer 0.94, 0.97, 0.97; backends 1.00 | No. Heartbeats would have to carry the beat, and clocks out of step would cost a whole one. |

**The direct call.** A session's task still takes the hello, the close, backlogs, faults and the store's progress, and the same code serves both callers. An event goes to the attendant only while none waits for the task, which keeps their order.
A future that nobody polls must do nothing, so `Courier::serve` is as it was, and `Courier::spawn` is the direct way.

**The keys.** rustls hands them over as boxed traits that cannot be downcast, so the four lay in four pages. Ours now answer a roll call with a copy of themselves. The cache of 61 expanded keys was itself cold after each nap, and a miss in it cost more than an expansion.

**The beat** may now be any multiple of the balancers' step. One of 8 ms gave a further 0.91 and 0.97, in two overloaded runs, for 2 ms more.

## The result

With fat LTO, over 6ea6b351:

| | Backend | Balancer | Handover beyond the network at p50, ms | Excess at p99; p99.9 | Photos' p99 |
|---|---|---|---|---|---|
| 6ea6b351 | 1 | 1 | 6.4 | 137, 136; 149, 145 | 1,240, 1,268 |
| Now, with a beat of 4 ms | 0.92, 0.94, 0.87, 0.91 | 0.99 | | | |
| Now | 0.77, 0.82, 0.77, 0.83, 0.81, 0.77, 0.83, 0.85, 0.82, 0.84, 0.85, 0.82 | 1.00 | 8.2 | 141, 140; 155, 154 | 1,249, 1,316 |
| Now, after `deploy/package/optimise` | 0.69, 0.65, 0.69, 0.71, 0.67, 0.69, 0.71, 0.69 | 0.95 | 8.2 | 139, 140; 151, 153 | 1,285, 1,274 |
| Now, with the compiler's profile-guided build in its place | 0.68, 0.71, 0.68, 0.70, 0.72, 0.68 | 0.94 | | | |
| Now, with both | 0.66, 0.68, 0.67 | 0.94 | | | |

A run has about 3,000 handovers, so its p99.9 is the third worst. **The beat has used all the room under 155 ms.**

**BOLT** is the largest gain, and `cargo build` cannot have it. A committed profile would name functions by hashes that change with every dependency and compiler. A committed order of functions would survive, and is worth only 0.96.
With the ciphers' assembly rewritten too it gave 0.63, 0.69, 0.64 and 0.69. We leave that alone, since BOLT warns about it and the training runs little of it. GNU `strip` corrupts BOLT's output, and the stripped binary grows from 29 MB to 55.
The compiler's own profile-guided build gains as much. It takes two whole builds where BOLT takes 90 s, and it compiles for size all that the training does not run, such as the gateways.

## The roofline

The floors add up [earlier timings](backend-cost.md) of hot parts: 0.3 µs for a small packet's key and cipher, 0.3 to 0.5 for a bundled datagram's trip through the kernel, 0.15 for the tunnel's MAC, the ID and the header, and 0.2 for two overlapped misses.
An upload's is the measured 0.41 ms a megabyte. Only the wake-up's was measured here. The costs are what each kind added to the load above it, in two rounds, with fat LTO and without BOLT.

| | A second | Floor, cycles | Cost, cycles | Distance |
|---|--:|--:|--:|--:|
| A wake-up, with its share of 500 pings and their acknowledgements | 167 | 168,000 | 396,000 | 2.4 |
| ... of which the floor of one ping and its acknowledgement | | 4,900 | | |
| An update of 1 kB and its acknowledgement | 833 | 6,000 | 37,000 | 6 |
| A move, with its probe: about six datagrams | 75 | 16,000 | 200,000 | 12 |
| A full packet of a photo | 3,900 | 1,400 | 10,700 | 8 |
| The whole worker, in cores | | 0.015 | 0.059 | 3.9 |

A move is rare enough that all of its code is cold every time. The same holds for most beats' one or two acknowledgements of updates.

## A session's bytes

The simulator reports 5,610 to 5,670 where it reported 5,690 to 5,800, with a ramp of 12 s. After BOLT it reports 6,400, probably because it counts shared pages of code that are first touched after the start. The goal was 3,500.
A walk of one worker's heap, after a ramp of 3 s, found these.

| Part | Bytes |
|---|--:|
| The slot: streams 888, packet numbers 312, recovery 280, paths 248, IDs 264, keys 184, and 472 more | 2,648 |
| The courier's state | 672 |
| Free pieces under 8 kB, which handshakes and aligned tasks leave | 880 |
| Fourteen spare buffers of uploads, among 5,000 sessions | 370 |
| Its task, and the load test's state | 290 |
| rustls's secrets; the roster and the name | 190; 110 |

The first two alone are 3,320.

## What stands in the way

- **The number of wake-ups.** Each of the slice's fifty workers pays for its own, and a sixth of what is left is the bare system calls. A worker with more sessions is the cheap way, and it is the operator's.
- **The handovers' tail.** It forbids a longer beat. A balancer with XDP adds no wait of its own, so behind one a beat of 8 ms should fit. That was not tried.
- **Branches taken cold.** Marking rare branches by hand, from BOLT's profile, might bring half of its gain to a plain build.

## A second look, which gained nothing

Two backends with 5,000 phones each ran for each variant, side by side on 20 quiet cores, with fat LTO. A figure is their CPU in one of six rounds of 18 s.

| Variant | Over | Backends |
|---|---|---|
| With watches, doors and the governor added since | cf46680e | 0.80, 0.77, 0.80, 0.83, 0.82, 0.78 |
| Compiled for size (`opt-level = "s"`), so that less code runs cold | That | 1.08, 1.14, 1.10, 1.10, 1.12, 1.13 |
| mimalloc | That | 0.99, 1.01, 0.97, 0.99, 0.97, 1.00 |
| A beat of 8 ms | That | 0.92, 0.95, 0.93, 0.90, 0.91, 0.92 |

Balancers took 1.16 to 1.21 times cf46680e's, for the watches.

A trace shows four system calls in a beat: the sleep, one `epoll_wait`, one `recvmmsg` and one `sendmmsg`. Three is the least, and dropping the fourth was timed above.
Of our own functions, none has 2.5% of the profile, and the largest wait for memory. So neither `Connection` nor its branches were touched.

Narrower fields and packed options would take about 300 bytes off a session, by a count of the structs. That leaves it far from 3,500, and was not built.

Beside the peers, `bench/run backend` gave these for a lone worker over the best of quinn, s2n-quic and quiche, in three runs on twelve quiet cores.

| | Alone | In a fleet | Goal |
|---|---|---|---|
| A move and an echo | 0.64, 0.72, 0.73 | 0.28, 0.30, 0.27 | 0.5 |
| An upload, one datagram at a time | 1.13, 0.89, 1.14 | 0.77, 0.59, 0.65 | 0.6 |
| An upload with GSO | 0.95, 1.03, 1.06 | 1.06, 1.08, 1.09 | 0.6 |
| A handshake | 0.93, 0.86, 0.85 | 0.88, 0.80, 0.81 | 0.6 |

A fleet's worker lets packets gather, which the peers do not, and its balancer is not counted. In a profile without LTO, the kernel had 45% of a lone upload, and the cipher and the copies 20%.
