# A photo beside a cold standby

**The problem.** `scenarios/fades/draw.py` draws links, and calls one slow if the slowest of 20 photos takes over 1.2 times its bare time on cellular, and 2 s. A quarter are slow with a cold standby. Traces showed four causes.

1. An answer times the standby only if the backend's challenge is in the same packet. A radio that has just woken gets them apart, and then stands idle for 600 ms.
2. The new path starts at 12 kB, although a train has just measured it.
3. The first rate rests on one sample. One late packet gave 57 kB a second, which stood for 1.6 s on a link of 8 Mbit/s.
4. A phone stays on a Wi-Fi of over 2 Mbit/s, however fast it is fading. That saves cellular bytes, and is meant.

[A patch](a-cold-standby.patch) mends the first three. Each row adds to the one above, on links 0 to 119. A cell has the slow links, and the mean of the slowest photo over its limit. Counts differ by about four by chance.

| Change | Warm | Cold |
|---|---|---|
| None | 18; 0.79 | 36; 0.92 |
| Any answer times the standby | 23; 0.79 | 24; 0.87 |
| The train leaves at the first answer (not in the patch) | 23; 0.79 | 23; 0.86 |
| The first window is a round trip at the train's rate | 18; 0.77 | 23; 0.84 |
| The rest of the first window can refute the first rate | 12; 0.74 | 18; 0.81 |

On links 5000 to 5149, which were not tuned on, the patch takes the slow ones from 17 to 10 warm, and from 35 to 17 cold. `fades/cold-edge.toml` falls from 3.1–3.5 s to 2.1–2.2.
The last change alone takes 3 to 6% off a cold photo's p99 in `bench/run uploads`. None of 3,000 random seeds failed.

**It is not in the product,** because two tests fail with it.

- With two links of 600 kbit/s, the phone moves and comes back (`tests/standby.rs`). That passed while the train left at the first answer, behind a fresh challenge, so the train's base is the suspect. Counting only the latest challenge's answer did not mend it.
- Seed 10 of the courier's `through_any_deaths_of_apps_and_backends` stores two items out of order. That led to [a bug of the courier's own](bugs/resumed-item-is-passed.md). The patch has not been run since that was mended.

It also sent one photo by cellular in 4 of 8 runs of `tcp/all-day.toml` and `tcp/first-minutes.toml`, against none of 10.

## What else failed

- **Leaving below 4 Mbit/s** took 21 slow links to 13, but would put photos on cellular beside a sound Wi-Fi.
- **No cut deeper than the queue explains** took up to 3% more off the mean p99, and added 43% on one link.
- **Holding a path to 125 ms until data has timed it,** so that a stalled handshake cannot put a copy off, took P12's broken runs on a stalling Wi-Fi only from 8 of 30 to 6.

## Fewer bytes at 64 kbit/s

`failures/very-slow-photos.toml` sends 1.143 times its photos' bytes, against a goal of 1.12. [Another patch](fewer-bytes-on-slow-links.patch) has the first two rows. Each adds to the one above.

| Change | Bytes | Cost |
|---|--:|---|
| No Initial, and so no padding, in the handshake's last flight | 1.135 | It departs from RFC 9000 §13.2.1. Two tests of overload and `short-queue-photos` failed with this patch. |
| Pieces leave room for what is under way | 1.127 | 15% more writes for a slow photo of 2.5 MB, and more for this one |
| A handshake's first repeat waits as long as the last one took | 1.122 | A lost first packet costs more after a slow path |
