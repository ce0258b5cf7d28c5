# Telling a longer way from a queue

## The problem

A worker took whatever a probe's round trip had over the least of the last minute or two for a queue. When the way to most balancers grew by 40 ms, an idle fleet held photos back until that least had lapsed, which was 97 s in one case.
`scenarios/failures/longer-way-to-balancers.toml` shows it under a steady flow of photos, whose p99 must stay under 3 s. With no fault it is 1.2 s.

## Options

- **A shorter memory** would take every lasting overload for the way's length.
- **Asking the balancer how long a probe waited** misses the queues of links, which are the ones that the gauge is for.
- **Judging the delay's behaviour** was built. A queue grows, drains or overflows, and a longer way does none of these.

## The rule

`worker/way.rs` takes a delay for the way's new length if the least round trips of three stretches in a row agree within a sixteenth, with no probe lost and no shedding. While work is held back, a newly delayed link gets up to 20 further probes, so that takes about a second.
They do not feed the gauge, or one slow link would outweigh the others. A mistake is taken back when the delay falls, or when 6 of 64 probes are lost.

## What each step gained

| | Photos' p99 at seed 1, s |
|---|--:|
| The rule alone | 6.7 |
| The limit on credit is lifted when no queue is left | 3.15 |
| For comparison, no gauge at all | 3.34 |
| Phones are told too | 2.11 |

Seeds 2 to 4 gave 2.1 to 2.3 s at that last step.

**A wrong guess** was that the gauge was the only cause. With none the goal was still missed, since each phone's congestion control made the same mistake, and [takes seconds](narrow-and-changing-links.md) to see it.
The worker knows, so its next two LOAD frames tell each phone of that link to forget its least round trip. Earlier apps read the same value as a queue's length, which they use only while the fleet is full.

## What failed

With the limit at 3 lost probes of 64, a longer way that also lost 1% each way left 40 photos unfinished. With 6, a short queue that was just full passed for a longer way after a flood.
So three losses beside a delay now prove a queue until the link has been calm. The lossy way then finishes every photo, with a p99 of 3.0 s.

A seeded test then showed that a queue which grows by 5 ms a second passed for level. So the delay must also have leapt to its level, and no answer may lie far above it.

These are ten seeds of `saturated-link-short-queue`. The other seeds recover at once.

| | Recoveries, s | Violations of P4 | Of P8 |
|---|---|--:|--:|
| Release cf46680e | 1.3, 3.7, 5.0, 5.6 | 73 | 1,669 |
| Only 6 of 64 | 7.6, 11.5, 21.3 | 945 | 1,577 |
| An overflow stays a queue until it drains | 3.0, 5.7, 12.0 | 502 | 1,222 |
| Three losses prove a queue | 1.3, 4.5, 7.6 | 498 | 1,203 |
| A delay that has crept up is a queue | 1.1, 1.3, 5.7 | 49 | 1,072 |

## Costs

A longer way still holds photos back for a second or two, and for up to two minutes if it loses many probes, jitters much or grows by degrees. A phone whose NAT moves it to a balancer with a longer way is not told.
