# Politeness, fairness and short queues

The queue-led controller ([congestion control](congestion-control.md)) met its speed goals and missed four others. Traces of single
runs showed that most misses were misreadings: of our own packets as jitter, of one sample as the base, and of our own queue as
others'. Figures are from `bench/run uploads` unless they name a scenario. Rows were measured at different points of the work, so
compare only within a row. Shallow links were tuned on `--draw 2`.

## What each change gains

| Change | Case | Without | With |
|---|---|---|---|
| A turn of one packet's time is our own, until packets bunch | `slow-uplink.toml`, 1,000 phones: excess p99, ms | 197 | 188 |
| Once they bunch, every turn is jitter | 250 kB, jitter 60, cold: p99, s | 5.10 | 2.58 |
| The same when bulk data flows both ways | An echoed photo at 1.6 Mbit/s: share of the link | 0.59 | 0.94 |
| Slow start's overshoot is judged with the jitter | 2.5 MB, jitter 60: echo p99, ms; bytes | 571; 1.10 | 462; 1.05 |
| One sample lowers the base by an eighth at most (with the next two) | `pelican-small.toml`: photo p99.9 / longest, s | 5.1 / 12.1 | 3.2 / 3.6 |
| Only a full packet shows what a cut has drained | A ping behind our own flight starts a contest | Yes | No |
| A third cut takes at least a packet | 2.5 MB alone at 100 kbit/s: echo p99, s | 9.8 | 1.4 |
| A contest grows with the queue's depth | Beside Cubic, 1 s queue: least part | 0.51 | 0.72 |
| A small window may triple in a contest | The same at 500 kbit/s, 2 s queue | 0.36 | 0.59 |
| A wait that the window cannot explain starts a contest at once | The same, starting second | 0.37 | 0.52 |
| Half steps toward a contest's ceiling | 3 MB echoed after the path's delay rises tenfold, s | 12.2 | 10.7 |
| Losses in a row count as one | Held-out links, 2.5 MB: time over floor; bytes | 1.45; 1.22 | 1.42; 1.24 |
| Heavy loss begins at 14%, and cuts to what arrives | 5 ms queue: bytes for 250 kB; 2.5 MB | 1.82; 1.35 | 1.59; 1.21 |
| After such a cut, gentle growth and no spare copies | The same | 1.59; 1.21 | 1.45; 1.18 |

The slow photos of `pelican-small.toml` were its racer's doing. The one that was traced had its first packet raced, which halved
the base. Every later sample then looked queued, and it went at two packets a round trip for twelve seconds.

## What failed

- **Spacing the zigzag's samples,** with a fixed factor of five, gave echoes at the floor under jitter, and uploads at 1.4 to 2.0 times theirs.
- **A factor of at most nine** took the echo under jitter 60 to 173 / 395 ms, and a cold upload under jitter 100 to 1.28 times the floor. Twelve keeps it at 1.21.
- **A target of 8 ms** took 1 to 4 ms off an echo at 65 ms, and added 1% to photos that have no such margin beside the best peer.
- **Taking back the growth of an acknowledgement that shows a queue** did nothing for handovers.
- **Tripling any window in a contest** filled a 2 s queue with more than it holds.
- **Slower slow start while loss rises** sent more bytes on a 5 ms queue, not fewer: 1.73 against 1.39.

## What remains

- **Echoes under heavy jitter.** A link that keeps packets in order delays each behind the unluckiest before it, so a full link is
  slower than an idle one with no queue at all. With jitter 60 the floor is 153 / 180 ms, and the release's 134 ms came from idling.
  Homing takes 201 / 414 ms. The rest buys the speed goal.
- **Handovers in mid-upload.** A rebinding waits behind the queue, and the slowest in `pelican-small.toml` met one of about 110 ms.
- **A small photo on a queue of 15 ms or less.** Only loss ends slow start, a round trip late, and by then most of the photo has left.
- **A cold download at 700 ms** loses a round trip to the stream's first flow-control window. Only uploads have a head start.
