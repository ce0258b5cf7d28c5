# Congestion control

## The problem

A photo must go at the link's rate, and a ping must not wait behind it. The first controller was NewReno with a further cut at
30 ms of queue. It was polite, but it took random loss and jitter for congestion: 2.5 MB took 113 s at 350 ms and 7% loss, where
the floor is 5.3 s. Beside Cubic it kept about a tenth of an equal share.

Every figure here is from `bench/run uploads`, on a virtual clock, unless it names a scenario.

## Three controllers

- **Short queue,** the first one. Plain NewReno had lost to it: echoes took 12 to 15 times as long on slow links.
- **After BBR:** it paces at the highest recent delivery rate, cycles its gain, and holds two paths' worth in flight. It had the
  same spare copies. The commit "Try a congestion controller after BBR" has it. It was written once and not tuned, and has
  no phase that empties the queue, so noq's BBRv3 stands beside it.
- **Queue-led:** it measures the rate only while a queue stands, and sets the window to drain that queue.

| 2.5 MB | Short queue | After BBR | noq BBRv3 | Queue-led |
|---|---|---|---|---|
| 350 ms, 7%, cold: median over floor | 21.4 | 1.41 | 2.13 | 1.15 |
| Jitter 100, cold | 20.5 | 2.04 | 1.22 | 1.24 |
| 500 kbit/s: echo p50 / p99, ms | 140 / 212 | 496 / 1,250 | 194 / 567 | 143 / 186 |
| Four flows at 65 ms: least part of an equal share | 0.16 | 0.26 | not run | 0.90 |
| Beside Cubic at 65 ms: least part | 0.11 | 0.11 (Cubic's) | not run | 0.75 |
| 16 held-out links, used before: time over floor | 4.17 | 1.59 | 1.47 | 1.49 |
| The same: bytes over photo | 1.11 | 1.27 | 1.10 | 1.15 |
| The same: echo p50 / p99, ms | 90 / 329 | 127 / 459 | 126 / 515 | 90 / 331 |

The last three rows are geometric means. Queue-led was chosen: on links that it was not tuned on, it is as fast as BBRv3 with
the echoes of the short queue.

## What each part gains by itself

Each row turns one part off. They were measured at different points of the work, so compare only within a row.

| Part | Case | Without | With |
|---|---|---|---|
| Remembering the rate | 250 kB, 350 ms, 3.5%: p50 / p99, s | 1.56 / 2.74 | 1.18 / 1.67 |
| The jump after the first burst | 2.5 MB, 700 ms, cold: p50, s | 9.42 | 6.85 |
| Spare copies of repairs | 250 kB, 350 ms, 7%: p50 / p99, s; bytes | 1.29 / 2.34; 1.11 | 1.22 / 1.83; 1.19 |
| A spare copy of the receipt | The same, over 400 seeds: p99, s | 3.04 | 1.70 |
| Undoing a cut that jitter explains | 2.5 MB, jitter 100, cold: p50, s | 6.31 | 5.42 |
| Keeping only the window that was tried | 250 kB, jitter 60: p50, s; bytes | 0.69; 1.18 | 0.57; 1.03 |
| Competing for others' queue | Beside Cubic at 350 ms: part of an equal share | 0.02 to 0.06 | 0.66 to 1.01 |
| A wide first flow-control window | 250 kB, 350 ms, 3.5%: p50, s | 1.41 | 1.13 |

## In a full fleet

The first version cut on a loss only after a drain had failed, and paid no heed to the fleet's load. In `zone-loss.toml` the
handover excess p99.9 rose from 3.9 s to 10.3 s. Now any loss that comes with a long queue cuts the window, and a sender that is
told that the fleet is busy risks nothing. These are the two controllers in one build, with one seed:

| Scenario | Short queue | Queue-led |
|---|---|---|
| `zone-loss.toml`: handover excess p99.9, ms; photo p99, s | 631; 17.6 | 269; 24.7 |
| `carrier-returns.toml`: the same, over all phones | 3,738; 44.4 | 3,576; 44.3 |

Photos are slower in the first, and the cause was not found.

## What it costs

These are the first version's figures. [Politeness](congestion-politeness.md) has what was mended since.

| Scenario | Short queue | Queue-led |
|---|---|---|
| `handover/mid-upload.toml`: excess p99 / p99.9, ms; photo p99, s | 129 / 151; 7.6 | 133 / 151; 4.7 |
| `handover/slow-uplink.toml`: excess p99 / p99.9, ms; ping p99, ms | 185 / 234; 346 | 208 / 266; 322 |

A sender that fills a jittery link cannot see a queue that is shorter than the jitter. With 60 ms of it, an echo during a large
upload takes 203 ms at the median, against 134 ms beside an upload that is eight times slower.

Packets hardly changed. A photo of 250 kB at 65 ms takes 187 datagrams and 22 back, against 188 and 23. At 1,400 bytes it needs
184, and an acknowledgement every 20 ms of its 420 ms needs 21. Only larger datagrams or a longer `max_ack_delay` would save more.

## What failed

- **A fixed allowance of six zigzags for jitter** left jitter 100 at three times the floor. Fourteen met the goal, and raised a
  slow link's echo to 253 ms. The factor now grows with the zigzag.
- **Taking a packet's time off every zigzag** fed on itself: a small window hid the jitter, which kept the window small.
- **Timing only packets with no hole before them** left a link that overflowed with no samples, and it sent six times the photo.
- **Bounding our part of a contested queue for good** starved the flow once Cubic's lowest point had set the floor.
- **Taking a delay that never moves for the path's own** also matched Cubic at its plateau, and left 0.04 of an equal share.
- **Not crediting our own losses to the link** took the bytes on a 5 ms queue from 1.35 to 1.32. Queues of 15 ms or less still
  cost up to 1.8 times a photo's bytes, since only loss shows them.

## The first flights

In `handover/outage.toml` about 12 kB of updates pile up during a second without coverage, and the fresh one is behind them.

| The backend's window on the new path, bytes | Fresh update p50 / p99 / p99.9, ms (4,000 moves) |
|---|---|
| 12,000 | 190 / 390 / 409 |
| 14,720, the most that RFC 9002 §7.2 gives | 123 / 242 / 312 |
| **24,000** | 123 / 197 / 295 |
| 38,400 | 123 / 197 / 302 |

Phones keep 12,000, since uplinks are the slow side. In `handover/slow-uplink.toml` most of the slowest rebindings were of a photo
that began at the new address: its first window takes 190 ms at 500 kbit/s, and the response queued behind it. These two tables
were measured with the short queue.

| Rule | Rebinding excess p99 / p99.9, ms | Photo p50 on fast links, ms |
|---|---|---|
| None | 227 / 329 | 506 |
| The pacer's burst is 2,400 bytes | 231 / 287 | 496 |
| 7,200 bytes until the first acknowledgement | 196 / 289 | 569 |
| **Two thirds of the window after a silence** | 198 / 274 | 536 |

A raced copy arrives ahead of the packets before it. So a loss that proves to be reordering is undone, and a packet that overtakes
others cannot lower the base round trip.
