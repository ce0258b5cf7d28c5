# Finding a driver

**The problem.** A dispatcher knows a driver's name and nothing else, and must learn the truth about each update with
one request. A first trial of `send_update` reached only one backend's drivers, and returned `Ok` 195 times for a phone
that was gone.

## Who is where

| Option | Outcome |
|---|---|
| A subscription for each driver | Tried at 2 million: 1.5 GiB on every server, 30 s to subscribe, and 9 to 12 s of failures when one server died. With a subscription for each backend, it was 18 MiB and under 1 s |
| The dispatcher keeps the map, from arrivals | One hop fewer, but every dispatcher in every language must get losses and races right. Not built |
| Every backend holds the whole map | About 300 MB on each of 400 backends, and each arrival goes to all. Not built |
| JetStream's key-value store | A consensus write for each arrival, and a dead backend's entries stay. Not built |
| A sharded directory, kept exact by sequence numbers and resynchronisation | It is still wrong for a driver whose arrival is in flight. Dropped on paper |
| **A sharded directory of hints, and a roll call on a miss** | Chosen |

The choice follows from asking what each answer rests on. `read` is the phone's word, and the phone drops repeats by
sequence, so routing cannot make it wrong. Only `offline` is a claim about the whole fleet. So the directory needs no
agreement at all, provided that `offline` never comes from it.

A roll call cannot count answers against the backends that NATS hears, because a backend that has lost NATS looks
dead while it serves its phones. A timeout would only delay that wrong answer. The balancers hear every backend that
can have a phone, so their count is the one to meet. Each answer carries it, and the caller takes the highest.
That count was a guess too, and [leases](leases.md) have replaced it, along with the store's part in revocations below.

Calls are batched, and spaced by 1 ms for each backend. With at most 64 keepers, that bounds the answers at 64,000 a
second whatever the fleet's size. The price is that `offline` takes up to 400 ms at 400 backends.

## What NATS costs

At 250,000 phones, the first runs collapsed: three of four in steady load, and the fourth added 583 ms at p99. The
servers used 5.5 to 9.3 cores of 32, so something was serial. A profile put about a third of a server's time in Go's
collector and allocator, on a heap of tens of megabytes, and a tenth in matching subjects that are seldom seen twice.

| Change | NATS adds, p99 | NATS cores |
|---|--:|--:|
| Defaults | 583 to 3,142 ms | 5.5 to 9.3 |
| `GOGC=2000`, `GOMAXPROCS=8` and no subject cache, tried only together | 5.4 to 5.7 ms | 7.9 to 8.3 |
| And `via`, which takes the least that is possible: a request and its answer | 2.7 to 2.8 ms | 5.4 to 5.6 |

`via` is the dispatcher's choice, since it must remember a value for each driver. A stale one is harmless. Batching messages
between backends would flatter a benchmark with 8 of them, and gain nothing with 400, so it was not built.

## A regression that was the machine

Later runs added 23 to 67 ms, and collapsed when a server was killed. The governor and the 3 ms gathering were suspected. But the earlier commit did as badly
on that machine, a guest whose host withheld cores. The benchmark now prints how many. Each period lasts 7 s here, and times are in ms.

| Code | Cores withheld | NATS adds, p99 | The same, one server killed |
|---|--:|--:|--:|
| The earlier commit | 5.3; 8.9 | 29; 266 | 584; collapsed |
| The later one | 7.2; 7.7 | 28; 41 | 866; collapsed |
| The later one, with the governor never holding an update | 3.8; 7.3 | 13; 54 | 54; 144 |
| With the governor's [mend for stalls](stalls.md) | 0.2; 0.2 | 5.8; 5.9 | 10; 17 |
| And the backlog below, which is the present code | 0.2; 0.4 | 5.8; 6.3 | 6.5; 10 |
| And a dispatch thread that wakes every 400 µs | 2.3; 2.9 | 10.5; 9.7 | 43; 11 |
| Or every 1 ms | 0.0; 0.0 | 7.9; 8.3 | 15; 11 |

An update by name wakes about a dozen more threads than an echo does, and each waits for the host. The beat of 1 ms saved 4 of the 14 cores that NATS
and the backends use, but it spent half of the margin, so it was taken out.

The collapses were ours, though. In both, the governor held updates back, and in no other run. Then 850,000 retries came, and in one pings waited 10 s.
Reading the dispatch thread showed why that could not end. Its queue held over a second of requests, so each answer came after the dispatcher had given up. It also shared
one budget between taking in and publishing, so pings starved. Publishing now comes first, and updates wait in a backlog that finishes what is furthest along and drops what is 200 ms old.
`retries_after_a_stall_die_down` is the test. No later run met as bad a host, so the backlog's gain is shown only there.

A refusal was not chosen, since it brings the retry sooner. A queue inside NATS is out of a backend's sight. Probes between backends would show it, but the retries
alone can fill NATS, so only the dispatcher's backing off cures that.

## Revocations

A backend's disk may be lost at any start, so revocations live in the photo store, as names that one listing reads. NATS
spreads them at once, and heartbeats carry a digest, so a backend can also catch up from a peer while the store is down.
With neither, a starting backend stays unready. Without both it could deliver nothing anyway.

## What went wrong

- Each SIGHUP made a new `Courier`, so the drivers already connected would have dropped out of reach. There is one now.
- A backend that hangs stays in NATS's queue group and swallows its share of the requests. Short server pings were
  expected to cure that, but NATS 2.9 counts what it sends as a sign of life. The fault tests passed, in 338 s, with
  a dispatcher that waited 10 s for each answer. Retrying after 1 s, they take under a minute, and the manual says to.
- With 120,000 phones on a starved machine, killing a server set off 811,539 retries, and echoes took 10 s. Each retry
  went to the phone again. A retry now waits for the answer to the copy that is on its way. The benchmark's dispatcher
  began to back off in the same change, so the gain of each is not known apart.

## A backend that alone loses NATS

At first it kept its phones, whose updates got `unknown` until an operator acted. Declaring itself impaired whenever it is
cut off would be simplest, but in a general outage every backend would do so. One whose store failed would then have
nowhere to send its phones, and no backend would be ready.

So it leaves only if others do better, by [the same rule as for the store](whose-trouble.md).

Offline drivers still get `unknown` meanwhile, since a backend that cannot answer a roll call may hold a phone that would not move.
