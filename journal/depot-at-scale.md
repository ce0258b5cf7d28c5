# Receipts, updates and pings at the target, on many machines

**The question.** One machine has carried an eighth of the target's updates and pings, and, apart from that, its 8,300 commits a second with no photos. Do the ledger, the bucket and NATS
carry all of it together, from two million phones? Is every answer still right when the ledger's primary loses power, and when a zone is cut off? NATS alone needs over 32 cores
for that, and a power cut needs a machine of its own.

The runs were fixed beforehand: a short rehearsal at a sixth of the size, and then two at full size.
**Only the first at full size was made,** because the time with the machines ran out. It failed.

## Method

`bench/scale/depot.py` ran on 64 guests with 446 cores, whose traffic passes user-space tunnels that carry about 1 Gbit a second. The build had no LTO. Hosts withheld up to 3.6 of a machine's 6 or 8 cores.

| Machines × cores | What they ran |
|---|---|
| 18 × 7 | 111,111 phones with a round trip of 50 ms, their balancer, and their dispatchers. Those used `via`, and retried by name after 1 s, backing off to 3.2 s. |
| 18 × 8 | Four backends of two workers |
| 18 × 6 | NATS 2.9.10, with no stream |
| 3 × 8 | PostgreSQL 15, where either standby confirms a commit |
| 6 × 6 | MinIO with a sixth of the keys, and nginx, which sends each key to its server. Photos had 3 kB. No fault touched these. |
| 1 × 8 | The judge, and a failover manager that waits for 3 s of silence |

SeaweedFS was tried as the bucket first. On one machine, with seven cores for each process, it took 3,000 writes a second with one filer and 2,800 with three. MinIO took 9,600, with both on a file system in memory.

The ramp took 60 s. The primary lost power at 99 s, and came back as a new standby. From 134 to 163 s a zone was cut off, with the new primary, a third of the backends and NATS servers, and two machines of phones. The load ended at 200 s.

## Rehearsals

`depot_rehearsal.py` makes the same faults among namespaces, with 30,000 phones and a kill for the power cut. It passed every check, once with each bucket: 17,000 and 17,053 receipts read back. In the first, photos waited up to 4 s
for the first failover, and the zone cut lost 1,500 pings, which nothing promises without a stream. With `--control`, the judge found all nine kinds of planted fault. The control's first form reached no revocation, and was mended.

**A third rehearsal failed.** It had the later patience of 6 s, and ran beside two builds. Four pings came again or overtaken in the steady period, which was not traced. The manual allows a repeat, so that check is stricter than
the promise, though it sees only what reaches one machine. Its other checks passed, and all 16,735 receipts read back.

## The run

| Second | Updates answered | Pings heard | Receipts |
|--:|--:|--:|--:|
| The target | 333,000 | 200,000 | 8,300 |
| 24 | 148,940 | 94,348 | 4,387 |
| 32 | 198,093 | 123,212 | 3,744 |
| 48 | 134,924 | 96,847 | 3,664 |
| 64 | 7,225 | 29,992 | 6,181 |
| 96 | 70,260 | 153,122 | 4,956 |
| 152 | 1,899 | 168,958 | 3,318 |
| 192 | 133 | 41,138 | 4,684 |
| 232 | 44,204 | 11,111 | 4,010 |

**What held.** All 1,014,669 receipts that phones had recorded read back whole, through both failovers. No delivery had two photos, no update was read twice or out of order, and no `read`, `backed-up` or `revoked` was found false.
The ledger's 1,388,083 events had no gap, and a subscriber heard them all. Each promotion took 0.3 s.

**What failed.**

- **Dispatch collapsed before any fault, and stayed so.** Dispatchers made 105 million retries. NATS servers that sent about 400 Mbit a second at 30 s sent over 1,000 by 50 s, and from 50 s they dropped each other as slow consumers.
- **The bucket was full.** MinIO answered 429, and 385,846 photos were still waiting at the end. The ledger's primary used under 5 cores.
- **6.8 million of the 14 million pings before the zone cut were not heard,** and 11.1 million after it. The record does not part those lost with NATS's routes from those still waiting.
- **36 drivers had an `offline` that no arrival was heard to follow,** among 2,605 such answers. With no stream, an arrival is lost with a route, or may still have been waiting. That is the likely cause, but none was traced.
- **The ledger listed 8,913 fewer photos than it had events.** The listing and the fetch of events ended at different times, while backends still committed their queues. [A later trial](the-unlisted-photos.md) made such a gap again, with a sound ledger.

## Why it may have collapsed

None of these was measured apart.

- The start was probably the machines: one NATS server got 1.3 of its 6 cores while its host withheld 3.5, and every server has a route to it.
- A retry by name crosses NATS three times, where one by `via` crosses it once. So once answers take over 1 s, the load triples. Two million drivers that each retry every 4.2 s ask more than the target does, so it cannot end.
- [Filling a silent backend's socket](hung-backends.md) sends up to 15 MiB to each one whose heartbeats are late. In a slow NATS that may be all of them. No counter shows how much was sent.

For the second run, dispatchers were to wait 6 s, and MinIO to take more requests at once. The scripts now do both, **which is untried at full size.** A smaller run should come first, to size NATS and the bucket.
Eight parts of a ledger at five times the target were not run either.
