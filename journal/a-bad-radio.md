# Telling a bad radio from congestion

## The problem

On a link that loses 15%, photos took 4.0 s at p99 against the release's 3.3. We first blamed the moves, and then the search for policers, which made no difference.
The controller took such loss for a short queue and cut its rate again and again, as the release's does. The link then passed for policed UDP, and TCP is far slower on it.

## The rule

Our rate cannot make the peer's acknowledgements go missing. So the share of its packets that are lost is the radio's, up to 20%, and that much of our loss is forgiven (`congestion/loss.rs`).
It outlives a change of port, and from 7% on it keeps a phone from blaming a firewall. A link that loses in one direction only gains nothing.

| 250 kB, p50 / p99 in s | Cold, before | After | Used earlier, before | After |
|---|---|---|---|---|
| 80 ms, 3 Mbit/s, 15% | 1.35 / 3.66 | 1.28 / 2.93 | 1.40 / 3.48 | 1.08 / 1.67 |
| 40 ms, 8 Mbit/s, 25% | 1.10 / 2.71 | 0.92 / 2.65 | 2.88 / 13.5 | 0.73 / 1.66 |

These are from `bench/run uploads odd --seeds 40`, with a mean over 64 packets. The grid and the links of draw 11 did not change, in time or in bytes.
A flow that a firewall cuts also leaves a gap, which at first kept phones off TCP there (3.8 s against 2.3). So a port's gaps count only once the backend has moved to it.

## Tried on policers, and left out

| Change | Bytes over the photo's | Cost |
|---|---|---|
| Growth by the packet, not by the round trip | 1.72 to 1.63 at 64 kbit/s | One p99 rose from 20.6 to 24.0 s |
| No jump on part of a first flight | 1.58 to 1.42 on one link of five | A fifth slower with deep reordering |

Neither helps a policer whose burst is larger than a first flight, which costs a cold photo up to 2.2 times its bytes. The jump has sent most of the photo before any loss is known.

## Also changed

- **A narrow link's rate** was recalled for half an hour. After a bad spell, a photo on the same network took 5.8 s in place of under 1. It is now recalled for 3 s.
- **Taking back cuts once jitter explains them** is gone. It changed no mean in the grid or in draw 12. Where jitter sets in during a photo, the median was no better with it, and the worst of 40 at most 8% better.

## The result

With a stricter test for policed UDP too, the scenario at the top takes 2.4 s at p99 on twelve new seeds, where the release takes 3.9.
The least share on a shared link is 0.49, beside Cubic at 500 kbit/s. The run that gave 0.35 no longer does, but no change was aimed at it.
