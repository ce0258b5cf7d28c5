# Waking in step, and what else was tried for fewer cores

## The problem

The goal was 0.55 of c18dcb62's cores for the slice, with a handover excess of at most 150 ms at p99.9, where it stood at 148. A worker's profile is flat: the kernel 21%, receiving in QUIC 25%,
making packets 14%, tasks 13%, parking 9% with its system calls, loading ahead 5% and timers 4%. A wake-up costs it about 100 µs, so longer gathering is the one large saving, and it costs delay.

## The design

An exchange waited three times: at the balancer, at the worker, and at the balancer again. Now every beat is 1 ms times a power of two, and falls on the wall clock. Balancers wake every 2 ms, where they
took 1.2. Workers wake every 4 ms, where they took 3, and 0.8 ms before the balancers. The saving in CPU does not depend on the clocks. **The delay does, and one machine's clocks agree perfectly.**
By arithmetic, nodes out of step add about 2 ms to an exchange. Runs with shifted clocks on a busy machine could not tell the two apart, so the gain from keeping step is not proven by itself.

A step of 2.4 ms came first. We had put the old wait at 4.8 ms an exchange, and it was 3.7.

## Each change

| Change | Result | Kept |
|---|---|---|
| [Bundles](bundles.md) | 0.91 and 0.93 of the steady slice | Yes |
| Balancers gather for 2 ms | Their cores went from 1.85 to 1.63 | Yes |
| Both beats, at a step of 2.4 ms | Balancers 0.83 and backends 0.82, in one pair of 25,000 phones on a saturated machine | At 2 ms |
| Balancer threads 65% busy, not 45% | 2.09 to 1.85, at a beat of 1.2 ms | No: a turn would not end before the workers wake |
| A quarter of the probes | 5.20 cores to 5.38, which is noise | No |
| Prefetching the 2,383 hottest lines of code after each nap | Backends 0.96 in two pairs. We had guessed 0.7. | No: it needs a profile of each build |
| Code in huge pages; the heap in huge pages | No gain, in one noisy run | No |
| Loading uploads' sessions ahead in long turns too | Not timed by itself | Yes: it removes a special case |
| [Fewer workers](fewer-workers.md) | 0.61 of a backend of eight workers; nothing in the slice | Yes |
| `ring`'s SHA-256 and HMAC in the handshake, and compact Initial keys | 248 and 251 µs to 237 and 221. Resumption gained nothing. | Yes |
| A lone server gathers only above 60% of a core | Its median echo took 103 µs, against quinn's 104. Its echo costs 0.74 of the best peer's CPU and its move 0.80, where 0.41 and 0.51 had been published. | Yes |

## The result

The slice, in turn, with thin LTO. The host was short of CPU throughout.

| | c18dcb62 | 7badd755 |
|---|---|---|
| Seconds that the host withheld | 94, 35, 192 | 113, 13, 35 |
| Backends' cores | 5.30, 4.56, 5.55 | **7.23,** 3.95, 4.27 |
| Balancers' cores | 3.26, 2.89, 3.35 | **3.73,** 2.09, 2.36 |
| Excess at p99.9, ms | 177, 149.6, 166 | **6,316,** 149.9, 170 |
| Photos' p99, ms | 2,611, 1,612, 2,116 | **26,182,** 1,371, 1,475 |

That is 0.81 between the best runs, and 0.89 between two that were starved alike. **In its first run the new commit saturated the machine and broke P2, P4, P8 and P12.** The simulator took 14 cores instead of 8,
offered 54% of a scheduled rate, and called the run no proof. The fleet sent 11.4 million datagrams instead of 7.9. c18dcb62 stood more starvation than that, and did so again in three pairs with fat LTO
on a saturated machine. A build from before these changes showed the same weakness in one pair. It was [the order in which a late simulator worked](a-starved-simulator.md).

With photos stored in a folder, one pair of 10,000 phones with fat LTO took 0.40 cores against 0.69.

## What stands between

The floor is about 1.5 cores, so the slice is at four times that. Fifty workers must each wake 250 times a second to answer moves in time, which takes about 1.25 cores. Warm, their work
takes under 2: one worker served 50,000 phones on 0.35. Balancers make a trip through the kernel for each datagram to a phone.

The slice was not run with XDP, since the simulator's nodes are on loopback. Backends alone take over half of c18dcb62's total, so it could not reach 0.4.

An idle session still takes 4,640 bytes in the benchmark: 2,512 in the session's slot, 930 in the application's two tasks, 355 in keys and secrets, 208 in a stock client's IDs, 200 in the hub and 240 in the allocator's gaps.
Reaching 3,500 means nearly halving the slot, which we did not try.
