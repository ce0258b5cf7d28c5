# Congestion control for slow, deep-queued uplinks

## The problem

Priorities order what the phone sends, but a ping still waits behind whatever a photo has already put in the
uplink's queue. A loss-based controller fills that queue.

## Options

Both were built, behind `TransportConfig::short_queues`, which commit 13beaa6 has.

- **NewReno,** as RFC 9002 gives it.
- **Short queue:** NewReno with a cut to 0.7, a further cut when a round's least round trip is 30 ms over the base, and
  faster growth after several clear rounds.

One endless upload and a 32-byte echo every 200 ms on a higher-priority stream, 100 echoes, on the transport's virtual
clock, with a 2 s queue. One seed.

| Link | Goodput, kbit/s: NewReno | short queue | Echo p50 / p90 / max, ms: NewReno | short queue |
|---|---|---|---|---|
| 256 kbit/s, 100 ms | 242 | 212 | 1,609 / 2,055 / 4,376 | 133 / 162 / 360 |
| 500 kbit/s, 60 ms | 474 | 459 | 1,486 / 1,966 / 4,205 | 98 / 137 / 173 |
| 2 Mbit/s, 60 ms | 1,897 | 1,887 | 1,251 / 1,422 / 3,293 | 91 / 110 / 179 |
| 5 Mbit/s, 65 ms, 0.5% loss | 1,883 | 3,272 | 65 / 80 / 105 | 71 / 85 / 176 |
| 5 Mbit/s, 65 ms, 2% loss | 1,022 | 1,861 | 65 / 72 / 191 | 66 / 85 / 212 |
| 20 Mbit/s, 25 ms, 0.2% loss | 10,448 | 17,053 | 26 / 64 / 311 | 32 / 51 / 111 |
| 50 Mbit/s, 150 ms | 33,710 | 33,709 | 238 / 238 / 238 | 169 / 202 / 209 |

The same two under moves, with the whole fleet on the virtual clock (`homing sim seeds FILE`, commit bbee8c9, one seed). Each cell is
NewReno, then short queue.

| Scenario | Rebinding excess p99, ms | Late handovers (P8) | Update delay p99, ms | Photo p50, s | Photos confirmed |
|---|---|---|---|---|---|
| `handover/slow-uplink.toml`: 500 kbit/s, 2 s queue | 2,043; 225 | 28; 0 | 839; 421 | 5.9; 6.1 | 8,185; 8,094 |
| The same with no loss | 2,138; 241 | 62; 0 | 975; 373 | 5.9; 6.0 | 8,201; 8,137 |
| `handover/mid-upload.toml`: 5 and 20 Mbit/s | 200; 134 | 0; 0 | 529; 529 | 1.7; 1.4 | 8,538; 8,652 |

Hard moves did not differ, since a new path starts with an empty queue.

## Choice

Short queue. Echoes are 12 to 15 times faster on the slow links, for at most 12% of the goodput, and it is faster under random
loss. It will yield to a loss-based flow in a shared queue; that was not measured. BBR was not built.

Slow start ends as soon as the queue passes 30 ms. At 60 ms it overshot to several times what the path held, and the next photo
began with that burst: the worst mid-upload handover was 240 ms, against 171.

## The first window after a move

In `handover/outage.toml` about 12 kB of updates pile up during a second without coverage, and the fresh one is behind them on the
stream. With a window of 12,000 bytes it usually missed the first flight, and one loss then cut the window and cost two more round trips.

| The backend's window on the new path, bytes | Fresh update p50 / p99 / p99.9, ms (4,000 moves) |
|---|---|
| 12,000 | 190 / 390 / 409 |
| 14,720, the most that RFC 9002 §7.2 gives | 123 / 242 / 312 |
| **24,000** | 123 / 197 / 295 |
| 38,400 | 123 / 197 / 302 |

24,000 bytes is fitted to this case: it holds two seconds of that flow, and a longer outage takes more flights. Phones keep 12,000,
since uplinks are the slow side.

## The first flight of a photo

In `handover/slow-uplink.toml` most of the slowest rebindings were of a photo that began at the new address. Its first window, 12,000 bytes, takes 190 ms at 500 kbit/s,
and the response queued behind it. These runs have 1,000 such phones and 8,700 moves, most of them rebindings. The last column is from a run on Pelican's networks.

| Rule | Rebinding excess p99 / p99.9, ms | Photo p50 on fast links, ms | Kept |
|---|---|---|---|
| None | 227 / 329 | 506 | |
| The pacer's burst is 2,400 bytes | 231 / 287 | 496 | No: the window has still left before the challenge comes |
| 7,200 bytes until the first acknowledgement | 196 / 289 | 569 | No |
| **Two thirds of the window after a silence** | 198 / 274 | 536 | Yes |
| The base round trip starts from the estimate, not from the first sample | 218 / 295 | 506 | No: a second seed showed no gain |

What is left is a standing queue. When a rebinding loses the first acknowledgements of an upload, the base round trip seems to be taken from a packet that had queued.

## What failed

- A raced copy arrives half a round trip ahead of the packets before it. A dozen of them were then declared lost, and the
  window was cut, each time. A loss that proves to be reordering is now undone, and widens the thresholds.
- The same copy gave a round-trip sample that was too short, and it stayed as the base, so the true round trip looked like a
  queue. Samples that overtake others are now ignored, and the base is measured again after an idle spell.
- The last row is bound by the 1 MiB stream window, not by either controller.
