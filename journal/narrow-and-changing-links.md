# Links that grow longer, reorder, or are narrow

Three misreadings each cost a transfer most of its rate, or most of its bytes. Figures are from `bench/run uploads odd`, on which the rules were tuned,
and `odd-held-out`. "Before" is c18dcb62. Pairs of times are p50 / p99 in seconds, for a cold photo of 2.5 MB unless they say otherwise.

## A path that grows longer

After the round trip rose from 20 to 60 ms, a transfer stuck at 0.4 of 5 Mbit/s in a third of the runs, for over a minute.

**Cause.** The rise passes for a queue, so the rate is cut. A sender allows for its own packet's time on the link, and guesses that from its own rate. At a low enough
rate the guess explains the whole rise, and any growth then looks like a queue. The base, which should follow within 20 s, has the same guess taken off, so it hardly moves.

**The rule** (`congestion/plateau.rs`). Bytes that are added to a queue lengthen it, whoever else is in it. So a round trip that stays level across a cut is the path's own if one of these holds:

- The bytes in flight changed by enough for a queue to show it at 5 Mbit/s.
- It lasted six rounds, on a link that has been seen to carry three times as much.
- It lasted sixteen rounds, on a link that is not known to be narrow.

| Link, and its round trip before | Before | The first test | And the second | Floor |
|---|---|---|---|---|
| 60 ms; 20 ms | 5.0 / 45 | 5.0 / 5.0 | 4.9 / 4.9 | 4.2 |
| 60 ms, jitter 5; 20 ms | 9.3 / 54 | 4.9 / 54 | 4.9 / 5.0 | 4.2 |
| 45 ms, 0.5%, jitter 2; 25 ms | 7.4 / 21 | 4.6 / 4.8 | 4.6 / 4.8 | 4.2 |
| 150 ms, 20 Mbit/s; 30 ms | 4.5 / 4.6 | 3.8 / 3.8 | 3.4 / 3.4 | 1.2 |
| 400 ms, 2 Mbit/s, jitter 15; 60 ms | 16 / 148 | 15 / 148 | 15 / 17 | 10.8 |

The third test was added for a link of draw 7, whose p99 it took from 58 to 6.8 s. Draw 8 was run only after the last change:

| Six links of draw 8 | Before | After |
|---|---|---|
| Median over floor: cold, used before | 10.0, 3.03 | 2.61, 1.80 |
| The worst p99, s | 141 | 22 |

A small photo that starts just after the rise still pays for the cuts: 250 kB took 2.5 s at 150 ms, where Cubic takes 0.8. A rise that is no larger than the jitter is hardly seen at all, which is that worst p99.

**What failed.**

- **Concluding after one cut that left the delay level** was the quickest: those 250 kB took 1.4 s. But a latecomer beside Cubic has too few bytes in flight to move the queue. It took Cubic's
  queue for the path again and again, and got 0.05 of an equal share. With one rise in 30 s it got 0.15, against 0.57 before. So a change in bytes is now required, and a contest restores the old base.
- **Taking the packet's time off the new base,** as for other samples, left the trap in place. A cold photo on a path of 360 ms took 21 s, against 9.5 before.
- **Not taking it off the base where it explains less than half of the excess** mended rises of over 120 ms only.
- **Trusting a level round trip under heavy loss, or with bulk data in the other direction.** A queue that overflows is level too, and so is one that the peer keeps. Two older tests caught both.

**Cost.** Mean shares on shared links hardly moved. The least in any run fell from 0.58 to 0.49 beside Cubic at 500 kbit/s, and from 0.62 to 0.35 in one of 40 runs of four uploads on a queue of 30 ms.
Both miss the goal of a half. An echo's p99 rises by about a quarter on the lengthened links, since they are now full.

## Reordering

With half of the packets held for 50 ms on a 40 ms path, 4 MB took 18 to 70 s. The wait before a loss was capped at 15/8 of a round trip, and was raised only when every recent loss proved false.
The receiver also took anything older than 32 gaps for a duplicate.

Now any false loss sets the allowance to the lateness that it showed, as RACK does (`recovery/suspects.rs`), and each true loss takes a sixteenth off. A receiver keeps 256 gaps and reports 63.

| | Before | After | Cubic | BBRv3 |
|---|---|---|---|---|
| 40 ms, 20 Mbit/s, half held 50 ms | 12.6 / 25 | 1.5 / 2.4 | 54 / 60 | 31 / 38 |
| The same: bytes over photo | 1.88 | 1.04 | 1.29 | 1.72 |
| Six links of draw 7: median over floor; bytes | 2.11; 1.18 | 1.33; 1.05 | 10.5; 1.12 | 3.57; 1.18 |

**Cost.** A held message is no longer sent again early, so its echo waits for it: 140 ms at p99 against 71, with 5% held for 100 ms.

## Narrow links

No cut went below 2,400 bytes a round, and [earlier tries](bugs/lone-upload-competes-with-itself.md) to lift that floor starved a sender that others had squeezed. The missing piece was evidence that only a narrow link can give (`congestion/narrow.rs`).

- **A train:** four samples in a row that come over three times as far apart as they were sent. A first flight gives one, and so does the start of a contest. With three samples and twice the spacing,
  Cubic's bursts faked it, and the least share fell to 0.26.
- **A policer:** a quarter is lost with no queue, in three separate runs. The sender slows to what arrived, and goes back to the floor if the loss stays.

A known rate lowers the floor, lengthens the packet's time and the probe timeout, and bars a contest while we have most of the link. Two misreadings had to go too. The pacer's own wait passed for idleness, and three
probe timeouts, which take 0.2 s on a short path, passed for lost coverage.

| 250 kB: bytes over photo, cold and used before | Before | After | Cubic | BBRv3 |
|---|---|---|---|---|
| 32 kbit/s, queue 3 s | 2.06, 1.99 | 1.05, 1.03 | 1.75, 1.76 | 1.15, 1.02 |
| 64 kbit/s, 2 ms, queue 2 s | 1.71, 1.39 | 1.03, 1.03 | 1.41, 1.43 | 1.10, 1.02 |
| 64 kbit/s, 2 ms, policed | 22.1, 22.0 | 1.72, 1.36 | 6.38, 6.36 | 3.75, 3.44 |
| 64 kbit/s, 30 ms, policed | 3.23, 2.19 | 1.62, 1.33 | 6.32, 6.06 | 2.34, 2.00 |
| 128 kbit/s, 60 ms, policed | 2.12, 1.32 | 1.61, 1.23 | 2.44, 2.21 | 1.37, 1.17 |
| The worst of draw 7's narrow links | 9.4 | 1.75 | 5.65 | 3.01 |

**What failed.**

- **A tally that ran across a pause** found a rate of 657 bytes a second, and the next photo took twice as long.
- **Believing half a second of loss on any link.** Dark spells passed for a policer, and a p99 rose from 5 to 16 s. A link that has carried 32 kB now needs 2 s, and growth is slowed only after a second finding.
- **Three losses as proof, each counted as a full packet, between pings.** On a radio that loses a tenth, a tenth of the runs of `deterministic/lossy-rebinds.toml` then had a photo crawl.
  The benchmark has no pauses, and missed it. A first finding now needs ten packets' bytes, lost while data was waiting to be sent.
  A recorded session also held its downlink for 44 s, once. It was not traced, but the same fault holds one for 16 s in `a_few_lost_messages_do_not_slow_the_next_download`.
  The pacer made that worse by charging an earlier burst at the new rate, so its wait is now bounded too.
- **Counting losses behind a delay** brought back [the crawl after a full worker](bugs/session-crawls-after-a-full-worker-drains.md). A policer adds no delay, so those losses do not count.

**Cost.** A photo behind a policer takes up to 8% longer, and an echo beside it can take 0.9 s at p99, against 0.7. The p99 on one link with 9% loss in bursts rose from 37 to 40 s. On the 16 ordinary links of draw 7, a large photo's median is 1.64 times the floor, as before.

## A narrow link whose queue holds a packet or two

A photo of 400 kB at 48 kbit/s took up to 140 s, and phones sent 1.5 to 1.8 times its bytes. Such a link drops the rest of a train, and delays too much to be a policer, so the controller never found it narrow.
A phone that had sent no ping had timed no small packet either. So its base included a full packet's time, which hid the queue, and it took the losses for a policer of UDP. It moved to TCP, which lost more.

The closest spacing of any two full packets now gives a ceiling, if some two were spread out and none came much faster. That keeps the phone off TCP. At a loss it sets the rate to seven eighths of the ceiling, and corrects the base.

| Three seeds: arrived; sent; p99, s | 48 kbit/s, 400 kB, a drain | 64 kbit/s, 250 kB, a crash | 80 kbit/s, 350 kB, a cut |
|---|---|---|---|
| Before | 1.118; 1.75; 140 | 1.152; 1.84; 47 | 1.165; 1.59; 58 |
| Staying off TCP (one seed) | 1.097; 1.53; 83 | 1.116; 1.53; 38 | 1.118; 1.41; 44 |
| Slowing at a loss, and correcting the base | 1.098; 1.34; 85 | 1.119; 1.33; 39 | 1.117; 1.30; 48 |
| The next session recalls the ceiling, and later losses need a queue | 1.093; 1.30; 83 | 1.116; 1.22; 39 | 1.113; 1.22; 48 |

Each figure is the worst of its seeds. Taking the spacing from the train's samples failed: a packet that overtakes a lost one has its round trip raised to the base. Growing as slowly as behind a policer gained nothing.
Jitter of 120 ms with 15% loss can fake a ceiling, and a link can widen. That raised two p99s from 10.9 and 14.7 s to 13.1 and 19.2. So a ceiling that is refuted starts the search afresh, which gives 10.4 and 13.1.

With a queue of 1 s (`failures/very-slow-photos.toml`) nothing is dropped, and 1.143 times still arrive, against 1.140 before. Of the 36 kB over 250, what follows the last saved piece takes 11.4, headers 9.4,
the first dial with its further ports 8.8, the second 3.7, pings 1.4 and acknowledgements 0.7. The goal needs 5.6 fewer, so it would take both smaller pieces and a slower way round a dead balancer.
