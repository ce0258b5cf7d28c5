# Pacing at a measured rate

## The problem

The queue-led controller ([congestion control](congestion-control.md), [politeness](congestion-politeness.md)) met its goals for
speed and fairness, but not for politeness. `bench/run uploads` now builds the release beside it and judges every cell. An echo's p99 was
over the release's in 9 cells of 20, and its median in 14. Seven of 50 other cases cost over 1.25 times the photo's bytes.

Traces of single runs showed where an echo waits:

| Link | It waits for | Cause |
|---|---|---|
| Lossy | Its own repair, and that of the echo before it | Nothing covered a lost message |
| Clean | 10 ms of queue, and 60 to 100 ms after a start | The window grew until the queue stood, a round trip late |
| Jittery | 40 to 200 ms of queue | The window had to allow for the latest acknowledgement, so the mean one left a queue |
| Short queue | Its own repair | Each acknowledgement released a burst, at 1.25 times the link's rate |

The last three have one root: a window controls the rate only through the round trip, which is the noisy part. So the state is now a
rate, and the window follows from it.

## Method

Most choices were made with the controller's own files, driven by a sender without encryption or streams through the benchmark's links. It
runs 50 times as fast. Its rows are marked *model*. It was tuned by hand and by coordinate descent on the grid, the rough links and
draws 2 to 59. The benchmark itself then found five faults that the model hid, which are listed below. Draw 1 was not tuned on, and draw 100
was run only for the final figures. Rows were measured at different points of the work, so compare only within a row.

## What each change gains by itself

| Change | Case | Without | With |
|---|---|---|---|
| A short message rides twice beside a photo | 2.5 MB, 350 ms, 7%: echo p50 / p99, ms | 414 / 1,183 | 358 / 554 |
| The same | 65 ms, 7%: p99, ms | 339 | 145 |
| Pacing at the rate | The same: echo p50, ms (the floor is 67) | 77 | 70 |
| Packets in flight at a cut measure and refute it | *Model,* 80 links, 2.5 MB: cold time over floor; its p90 | 1.52; 1.77 | 1.48; 1.63 |
| Jitter is the mean excess and a few zigzags | *Model,* jitter 60: queue p99, ms; bytes | 200; 1.06 | 175; 1.03 |
| Waste is a mean of the packets so far, not of 256 | *Model,* 192 links, 250 kB: links over 1.25 | 15 | 6 |
| A start adds 15 ms of queue a round, not 30 or more | *Model,* jitter 15, cold: ms in a photo with over 70 ms of queue | 65 | 26 |
| A cut is doubted while the jitter is unknown | *Model,* jitter 100, 250 kB: p96 over floor | 3.46 | 2.25 |
| Only bulk data's samples make the jitter known | *Model,* 128 links after 40 pings: warm time over floor | 1.52 | 1.36 |
| No burst of a packet and a half | 500 kbit/s: echo p50, ms | 135 | 125 |
| A drain leaves room for a whole acknowledgement | 2.5 MB, 65 ms, 2%, warm: p50, s | 4.57 | 4.46 |
| A contest outlasts a second with no queue | Beside Cubic, 30 ms queue: least part of an equal share | 0.30 | 0.89 |
| A contest starts from at least a first window | Second beside Cubic at 500 kbit/s: the same | 0.46 | 0.55 |
| A slow link's own steps restart no search | `slow-uplink.toml`: handover excess p99.9, ms | 347 | 228 |
| Less allowance for jitter while the fleet is busy (none, in this run) | `zone-loss.toml`: handover excess p99.9, ms | 347 | 219 |

Single runs of `zone-loss.toml` differ by about 50 ms between like settings, so that last row shows only the direction.

## The whole, against the queue-led controller

| Case | Queue-led | Paced |
|---|---|---|
| Grid cells whose echo p99 is over the release's, of 20 | 9 | 4 |
| Grid, 2.5 MB: time over floor, cold and warm; echo p50 / p99, ms | 1.12, 1.04; 159 / 398 | 1.10, 1.03; 147 / 233 |
| Draw 1, 2.5 MB: the same | 1.69, 1.47; 91 / 315 | 1.80, 1.63; 87 / 235 |
| Draw 100, 2.5 MB: the same | 1.36, 1.21; 162 / 531 | 1.40, 1.28; 154 / 386 |
| The most bytes over a photo's: draw 1; draw 100 | 1.80; 1.61 | 1.35; 1.20 |
| 2.5 MB, cold, p99 in s: 700 ms; jitter 100 | 8.0; 6.6 | 10.8; 7.6 |

**It is 3 to 11% slower on random links, and its slowest photos are slower.** The loss is on fast links with heavy jitter, where the start is
gentler, and on links that swing, where waste is held down. Politeness is a goal and that speed is not, so the paced one was kept.
`mid-upload.toml` gives an excess of 144 to 146 ms at p99.9 over four seeds, and the release 144 to 155 ms.

## Faults that only the real transport showed

- An acknowledgement's ranges come newest first, so paced packets passed for one burst, and the rate jumped to twice the link's.
- The handshake's packets differ in size. At 500 kbit/s that passed for 150 ms of jitter.
- One acknowledged ping ended the first window at the least rate, and that rate was remembered.
- Taking the untried growth off a remembered rate took some that was never added, so each photo started slower than the last.
- A drain that allowed 20 ms for acknowledgements left a queue when the peer acknowledged every packet.

## What failed

- **A cumulative sum of the delay,** as a test for a queue, did no better than waiting for about one jitter's time.
- **Remembering the highest recent rate,** to return to it sooner on a link that swings, changed nothing measurable.
- **Counting packets lost in a row,** a slower start after early loss, and a margin under the measured rate each saved one link in 192 at most.
- **A wider allowance for jitter** (7 zigzags, not 3.5) made uploads 5% faster under 15 ms of it, and a handover's excess 162 ms at p99.9, not 141.
- **A bolder start above 8 Mbit/s under jitter** gained 1% on random links, and added 8 ms to the queue's p99.
- **Taking a packet's time off each zigzag** mended the slow link, and left some photos under jitter 100 at ten times their floor.
- **Slowing a contest by the share of all packets lost** left 0.05 of an equal share behind a 2 s queue, where one overflow is a large share.

## What remains

- **An echo's median is not the release's on lossy links, and cannot be.** The release left those links idle. On a full link an echo waits
  for the packet that is being sent, which is 2 ms at 5 Mbit/s.
- **Under heavy jitter the release's p99 is at or under a full link's floor** (253 ms against 258). A queue shorter than the jitter cannot be
  seen, so a start overshoots by about that much once. A slower start took a cold photo past 1.25 times its floor. Timestamps in
  acknowledgements would remove the return path's jitter, but need a new frame.
- **A small photo on a short queue whose rate swings.** When the rate falls, a round trip's packets are lost before the sender can know, and
  those are a quarter of 250 kB. Half a remembered rate would avoid some of it, and would miss the goal for small photos.
- **quinn's BBR stays faster on random links.** It starts with 240,000 bytes and keeps two paths' worth in flight, so it is already sending
  when a link speeds up. That is also why it sends 1.5 times the bytes and doubles an echo's time.
