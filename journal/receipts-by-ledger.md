# A receipt is one write and one commit

**Problem.** At c18dcb62 a delivery could still get two receipts, in five known ways. The guard was a commit protocol over heartbeats and the balancers' disks, which [inferred which store was real](proving-a-shared-store.md)
and [settled races inside the bucket](one-photo-without-create-if-absent.md). Each wrong inference got a special case. A receipt took about 26 requests, and the crate had 6,700 lines without its tests. It now has 4,600, with three more commands.

**Chosen.** The bucket only holds bytes, under keys that are never used twice, and [a ledger](../docs/ledger.md) decides. `rules.rs` has all that can give a wrong answer, in about 100 lines with no I/O.

## Decisions

| Question | Options | Why |
|---|---|---|
| The key | The digest, or random | A retry would write a digest's key again, and on Garage an interrupted repeat erases the first copy. The simulation finds that. The names stay in the key, so a listing can rebuild a lost ledger. |
| When the label is read | For each receipt, or every 2 s | A read for each would double the requests, and still could not tell where the write went. The claim carries the label's name, so accepting a copy ends the old store's receipts at once. |
| Where the label is | A new key, or `v1/label` | Every release reads that one key, so a store is labelled for one of them at a time, even after an old `create`. |
| A wrong folder with its own ledger | Remember it in the state directory, tie it to the fleet's secret, or a file beside the settings | Such a folder agrees with itself. State may be lost and secrets are replaced, so `create` states it in `ledger.id`. |
| A folder's old path | Drop it, or link it | The manual's first example reads it. The link costs a fourth sync in a row. Leaving that sync out could lose the name in a power cut, and the audit checks for it. |
| Which orphans `verify` clears | All, or only spare copies | After a restore that nobody has noticed, a receipt's photo looks like an orphan, and `verify` is the first thing that an operator would run. Phones send a photo until it has a receipt, so most orphans are spare copies anyway. |
| The default quota | A total, or a daily one | A total would stop every honest driver one day. A daily one does not save a small disk, so a folder also has a total of half its file system. |
| Imported photos' digests | Read all at the migration, or on first need | Reading costs as much as copying. 200,000 empty photos in a folder in memory migrate in 3.8 s, list in 1.1 s and verify in 13 s, in one run on a busy machine. |
| Shutting old backends out | Tell the operator to stop them, or take their means | Both. A folder's old writes all pass through one directory, which becomes a file. In a bucket c18dcb62 needs its step after each write, so deleting `v1/checks/` stops even a paused one. Release 0.2 needs nothing after its write, so that one is only waited for. |

## Checks

- `tests/simulation` runs the real rules and the ledger's real SQL, with lost and late requests, outages, killed and paused backends, rivals, and an operator who clears orphans at any time.
  It passed 10,000 seeds. It notices each of four planted flaws within 100: a reused key, a deletion with no bar, an unknown outcome taken as a commit, and a failover that loses commits.
- `e2e/upgrade.py` migrated the stores of running fleets, under racing uploads and with one old backend paused: 393e0ae in a folder, 5b1a92a in a folder and on MinIO, and c18dcb62 in a folder, on MinIO and on Garage. Each ran once, and no receipt was lost or doubled.
- `e2e/faults.py`, in its short form, gave each of 581 deliveries one receipt through four pairs of faults on Garage and backends. 293 were raced.

## Speed

`bench/store/run.py`, with 64 phones, ran three times for each commit in turn, on a quiet machine with 32 cores and without link-time optimization. These are medians and ranges, in photos a second.

| Store | c18dcb62 | Now | Bare client, now | Share of bare, before | Share now, in each run | Backend's CPU, ms a photo |
|---|--:|--:|--:|--:|---|---|
| Folder | 1,679 (1,603 to 1,835) | 1,734 (1,568 to 2,258) | 4,783 | 0.37 | 0.34, 0.33, 0.48 | 2.7, now 2.5 |
| MinIO | 205 (204 to 226) | 423 (382 to 486) | 386 | 0.21 | 1.12, 1.15, 0.99 | 6.7, now 3.2 |
| Garage | 22 (21 to 24) | 83 (80 to 85) | 78 | 0.24 | 1.10, 0.99, 1.06 | 8.4, now 3.6 |

**MinIO's two columns are not alike.** The new runs held MinIO to two cores, and the bare client sent the checksum that a backend must. The bare client made 984 a second in the old runs, with neither.
So the backend keeps up with a MinIO that is the bottleneck. With MinIO on all cores, on a busy machine, it made 239 a second (215 to 781) where the bare client made 468 (330 to 1,709). That is about half, and misses the goal.

**The folder misses the goal of 0.9, and gained nothing.** The guess that the balancers' round trip had held it back was wrong. The store alone, with no transport, makes 3,439 a second (0.72, 0.72 and 0.48 of bare),
since a photo waits for four syncs in a row where the bare client waits for two. With one phone that is 4.1 ms against 2.2, and the transport adds 2.6. With 192 phones and 8 threads the shares were 0.50, 0.21 and 0.49.
Part of the rest is [a few uploads that stall for about 5 s](bugs/upload-stalls-after-a-busy-moment.md), which lengthens a run of 4 s. Runs of 2 s with no such stall made about 3,100 a second on a busy machine, where the bare client makes about 4,400.

Those runs were bound by latency, since each phone has one photo under way, and they counted the start and the tail. Later ones count a window after the first second, for both clients, and give MinIO every core.

| Quiet | Writers | Photos a second | Share of bare | CPU, ms a photo |
|---|--:|--:|--:|--:|
| MinIO, bare; 2 runs | 64 | 1,056 (1,038 to 1,074) | | 1.3 |
| MinIO, a backend | 64 | 1,124 (1,111 to 1,136) | 1.06, and 1.02 with 256 | 2.5 |
| Garage, bare; 3 runs of 3 s | 64 | 89 (83 to 93) | | 2.1 |
| Garage, a backend | 64 | 77 (76 to 81) | 0.86 | 4.0 |
| Garage, bare; 3 runs of 8 s | 64 | 100 (100 to 102) | | 1.6 |
| Garage, a backend | 64 | 93 (91 to 99) | 0.92 | 3.2 |
| Folder, bare; 3 runs | 192 | 5,672 (5,308 to 6,715) | | 0.8 |
| The same, with a digest and a second name | 192 | 4,582 (4,495 to 5,276) | 0.81 | 1.9 |
| The store alone | 192 | 3,620 (1,316 to 4,456) | 0.64 | 1.9 |
| A backend | 192 | 3,789 (3,543 to 3,932) | 0.67 | 2.6 |

The short runs on Garage probably include the growth of the backend's window, which starts at three writes.

**A folder still misses 0.9, and cannot reach it while the link is synced before the answer,** since a bare client that does so misses it too. With enough phones the transport costs no rate.
Two ways remain, and we took neither. The link could be left unsynced and made again from the ledger after a power cut, but readers would miss a confirmed photo until a backend had started.
A photo could be written straight to its key, but then `recover` could give half a photo the receipt. One backend already stores 180 times its share of the target.

With three workers a photo took 1.7 ms of CPU: 0.76 in the transport, 0.30 for SHA-256, 0.12 in SQLite and 0.55 for files and threads. A bucket's client hashes each photo a second time.

## Wrong guesses

- A rebuild took the oldest write under `v2/` first. A refused rival's orphan would then have beaten a migrated photo, so named photos now come first.
- A refusal by a closed ledger was treated as unknown, and [its bytes won a recovery](bugs/refused-photo-wins-a-recovery.md).
- A link that existed was taken to be on the disk. The audit found a backend killed between the link and its sync.
