# The ledger at 8,300 receipts a second, and at five times that

**Problem.** A trial with one plain connection for each of 400 backends did not keep up with the target. With 20 million rows its p99 was 1,281 ms. With a
tenth of the claims on eight keys it fell to 5,000 a second, with a p99 of 6.4 s. Eight batching connections did well, which suggested a tier of writers between the
backends and the database. We wanted to know the cause before adding a tier.

**Method.** `bench/ledger/run.py`: PostgreSQL 15 with a synchronous standby, on one machine and one disk with the load, over loopback. Each backend has its own
connection and renews a lease every second. A relay numbers and reads the events, and ten drivers are revoked a second. Photos arrive at random, are timed from
when they were due, and are retried. A tenth come from 8 of the 2 million drivers, and 4% race a repeat or a rival. A checkpoint starts each run, and every answer is
checked afterwards. A *busy* machine had 32 cores and other work that kept its load between 20 and 100. A *quiet* one ran nothing else.

## The bottleneck was a lock held through the commit's wait

Our first design locked the driver's row, and committed synchronously. Claims that had queued in a backend shared one transaction. It looked fine with the
database in memory, where a commit takes no time: 8,300 a second with a p99 of 15 ms. On a quiet machine with a real disk it collapsed.

| First design, quiet | Asked | Got, in three runs | p99 | Primaries' cores |
|---|--:|--:|--:|--:|
| Two parts, 4 million rows | 16,600 | 3,606, 3,290, 3,691 | 82 to 93 s | 10 of 32 |
| One part, 20 million rows; 400 backends, then 2,000 | 8,300, then 10,400 | No run ended in 400 s | | |

Most cores were idle, so it was waiting. A busy driver's lock is held for two flushes and a round trip, which caps that driver at a few hundred claims a second. Once
its claims queue, each one blocks its backend's only connection. Other claims gather behind it, so the next batch is large and holds several busy drivers at once. The
whole fleet then runs one batch at a time, and renewals took 7 s. The trial's fall to 5,000 with hot keys looks like the same thing. One token could have done this to a fleet.

| Option | Verdict |
|---|---|
| A tier of batching writers | Not built: another role, and another hop that can fail |
| More connections for each backend | Not built: the busy driver fills them all |
| Refuse a claim whose driver is locked | Not built: honest races would cost a second upload |
| Commit each claim without waiting, then wait once for all | Chosen |

The last was free, because [every answer already waits for a later commit](ledger-rules.md#when-a-commit-counts). A lock now lasts for one claim's CPU time, and no
backend's transaction holds two drivers. The worker no longer sorts claims to avoid deadlocks, and it sends leases and events first.

| Chosen design, busy | Asked | Got | Receipts' p50; p99, ms | Renewals' p99 | Events' p99 | Cores |
|---|--:|--:|--:|--:|--:|--:|
| 20 million rows, 30 s | 8,300 | 8,423 | 14; 50 | 43 | 244 | 7.2 |
| The same ledger again | 8,300 | 8,456 | 18; 64 | 59 | 491 | 7.3 |
| And again, as the machine's load neared 100 | 8,300 | 8,443 | 17; 474 | 451 | 4,269 | 7.2 |
| 2 million rows, 10 s, beside the fault cases | 8,300 | 8,440 | 168; 686 | 454 | 7,785 | 6.3 |
| The same, past what the machine had to give | 16,600 | 13,381 | 1,906; 8,281 | 7,151 | 14,385 | 9.0 |
| Two parts, 2 million rows, 15 s, at a load of 32 | 8,300 | 8,446 | 3; 21 | 20 | 62 | 7.9 |

Repeats get receipts too, which is why more are got than asked. Every answer was right. Overload no longer lowers the rate: batches grow, and a receipt gets cheaper.

| Chosen design, quiet | Asked | Got | Receipts' p50; p99, ms | Renewals' p99 | Events' p99 | Cores |
|---|--:|--:|--:|--:|--:|--:|
| 20 million rows, 25 s, just after the fill | 8,300 | 8,473 | 1,275; 8,194 | 8,749 | 19,154 | 7.8 |
| The same ledger again | 8,300 | 8,452 | 7; 321 | 318 | 2,514 | 9.8 |
| And again | 8,300 | 8,474 | 10; 527 | 529 | 5,594 | 9.3 |
| Two parts, 4 million rows, 20 s | 16,600 | 16,940 | 30; 523 | 602 | 4,691 | 18.5 |

The load that gave the first design 3,600 a second was now carried whole, but every quiet run missed the goal of a p99 under 250 ms.

## The next bottleneck was the way to the standby

We guessed at the primary's flush, on a disk that it shared with checkpoints. Sampling the sessions' waits showed otherwise: in the worst twentieth of the time, 330 to 370 of 400 waited for the standby, and 2 for the flush.
A receipt dirties two random pages, its driver's and its index's, and the first change to a page after a checkpoint logs all of it. That was 5,000 to 5,800 pages a second, or over four fifths of the log's 50 MB/s, and more in the
first five seconds, which is when the sessions queued. One process on the standby writes all that, and also fills each new segment with zeros. The rig made it worse, since it turns off loopback's segmentation offload.

| Quiet, 20 million rows, 8,300 asked | Got | Receipts' p50; p99, ms | Events' p99 | Log, MB/s | Sessions that wait for the standby |
|---|--:|--:|--:|--:|--:|
| As before: just after the fill, and again | 8,471; 8,473 | 2,173; 7,491 and 11; 550 | 19,387; 3,459 | 48 | 282; 109 |
| Each backend's count of commits on a page of its own | 8,480; 8,477 | 9; 930 and 14; 730 | 7,775; 5,288 | 50 | 113; 128 |
| Also offload, `wal_compression = lz4` and a larger page of events: just after the fill | **3,490** | 22,565; 34,007 | 34,656 | 19 | |
| The same ledger again | 8,496 | 15; 137 | 660 | 39 | 34 |
| Then with `wal_init_zero = off` | 8,482 | 6; 15 | 67 | 40 | 15 |
| Then without compression | 8,484 | 6; 21 | 111 | 56 | 18 |

Each figure is one run, and later ones had warmer caches, so the table only suggests what each change gains. Compression saves 29% of the log for 0.7 cores, but the tail did not need it. Spreading the counts gained nothing that we could see.
We did not redesign the schema. A table that refuses a second receipt must look at a random page, and a hashed key would only halve the number of those.

The relay's SQL takes 25 µs an event, so its limit was round trips: three commits for 2,048 events. It now numbers and reads 8,192 in one.

**The collapse in the third row was a second trap of busy drivers.** 149 sessions waited for a row, and 72 for the lock manager. PostgreSQL wakes everyone who waits for an upsert's row, and all but one wait again,
so a queue costs the square of its length. A claim now first takes an advisory lock, whose queue is in order. On six busy cores that were offered 12,000 a second, that took the timeouts from 23,969 to none, in one run each.

| All of that, quiet | Asked | Got | Receipts' p50; p99; p99.9, ms | Renewals' p99 | Events' p99 | Cores |
|---|--:|--:|--:|--:|--:|--:|
| 20 million rows, 20 s, just after the fill | 8,300 | 8,427 | 6; 16; 26 | 13 | 66 | 9.7 |
| The same ledger again | 8,300 | 8,489 | 6; 14; 20 | 12 | 62 | 9.4 |
| And again | 8,300 | 8,468 | 6; 12; 19 | 11 | 68 | 9.2 |
| Two parts, 4 million rows, 15 s | 16,600 | 16,891 | 16; 210; 517 | 311 | 632 | 17.8 |

**The goal is met.** Each table's machine was another of the same kind, and the one that collapsed also lost CPU time to its host, so that run and these are not strictly alike.

## What is left is CPU for each statement

A receipt costs the primary about 0.85 ms, where the trial's single statement cost 0.42. The profile is flat, with no function above 3.1%, and its top is
parsing `EXECUTE` and starting the executor. The same 4,000 claims a second cost 0.48 ms each over 4 connections and 0.90 ms over 400, so fewer, warmer
processes would halve it. That is what the trial's batching gained, and its five shared cores are why it needed it. Seven cores beside 400 backends did not justify a tier.

Reading the plans found two that were quadratic. A page of a listing sorted the rest of the table, and numbering could join a backlog of events with itself. Sessions now
turn off sorts and scans, so that a plan made for an empty table suits a full one. A wrong guess: we expected much from keeping the planner from deciding the verdict
three times. It went from 0.90 ms to between 0.89 and 1.07, which is within that machine's noise.

## Five times the target

That is 41,500 receipts a second from 2,000 backends. **This is a plan, and has not been measured whole.** At 1.1 ms each it takes 46 cores and 185 MB/s of log, which is more than
one test machine has. Eight parts take 5,200 a second each, which is under the 8,300 that one part has shown. Parts share nothing on a receipt's path, two carried twice the load for twice the cores, and hashing spread 600 drivers evenly in a test.
Each part then has 2,000 connections. The trial ran 4,150 a second over 2,000 connections on 2.5 cores, at 1.4 times the cost of 400.

## Two thousand backends that join at once

The first part also renews 2,000 leases a second, and each join locks the head's row. When all joined within a second, statements timed out, the backends reconnected, and a quiet run gave no result in 125 s.

| Change, each on top of the last | Outcome |
|---|---|
| Joins take an advisory lock as they update the head, as busy drivers do | Still no result on a quiet machine, which was 73% idle. The top of the profile was the search of a snapshot for a transaction, since every waiter had one open. |
| They take it before they write anything | On a busy machine at 200 receipts a second, it recovered after 80 s and 97,200 errors. Sessions waited for the lock manager. |
| A wait for a lock ends after 0.9 s, and keeps its connection | On the same machine, 3,846 errors, and a p99 of 149 ms from the fifth second on |

Our first guess, that each renewal's scan of all leases was the cost, was wrong. We infer that it was the deadlock detector, which each session runs after waiting for a second. It holds the whole lock manager, and its work
grows at least with the square of the queue. Only a superuser may raise `deadlock_timeout`, so the waits end first. The two halves of the last change were not measured apart.

On the quiet machine, 2,000 backends then joined an empty ledger at once, under the 5,200 receipts a second that the first of eight parts would take. Timed from the fifth second, three runs of 20 s had a p99 of 921, 25 and 69 ms,
on 12 to 13 cores, and every answer was right. The host withheld 46 s of CPU in the first, and 12 to 14 in the others. So the busiest part of the plan has run, though not all eight together.
