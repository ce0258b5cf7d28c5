# Receipts that share their proofs and statements

## The problem

A backend of the target gives 21 receipts a second, so they hardly ever met. Each took four requests to the bucket, two round trips to the ledger and 26 statements.
Each also read the one key `v1/label`: 8,300 reads a second for the fleet, where Amazon documents 5,500 for a prefix.

## Photos wait for each other

A photo's write is followed by [three reads](proof-after-the-write.md): the label, the mark, and the photo itself. The first two serve every write that has ended before they begin.
So [`gathering.rs`](../crates/homing-store/src/proof/gathering.rs) lets writes wait in a *party*. The proof is the same, and still begins after each of them has ended.

| Option | Verdict |
|---|---|
| Drop the label's read, since a mark's key names the label | Only the label shows a store that `recover` has given to another ledger, or a mirror that has every mark. |
| Drop or share the `HEAD` | Only it shows that the write went where the proof did, and no one request covers several drivers' keys. |
| Take the mark from an earlier reading of the ledger | It changes four times a second, and an older one is a weaker proof. |
| Space proofs by a fixed time | For a longest wait S, a proof has λS writes. Counting S from the party's first write gives it 1 + λS. |
| Wait whenever writes are frequent | One phone that sends its backlog a photo at a time would wait for itself, 300 ms each. So drivers are counted, and not writes. |
| Always wait the whole time | A full backend needs only 32 writes, and a closed loop of phones would stall. A party leaves once it has half of the last 2 s's drivers. With a third, a thin backend's parties often left early, and had 6.2 writes where 6.9 were due. |
| Copy the label under many prefixes | Not built. Labelling would have to replace every copy, which the last release's commands do not do. A backend now reads it about three times a second, so one prefix carries 1,800 thin backends, or over 150,000 receipts a second on full ones. |

A busy backend's look takes the label and mark that a proof has just read, which saves two requests and a round trip every 2 s.

## Claims share their statements

Most of what a statement costs PostgreSQL is starting it. A rule can now say `FROM :each`, which is one row in SQLite, and in PostgreSQL an `unnest` of every request of that round trip with the same statements.
So the claim is still written once, the simulator runs it, and no table has changed. [`sharing.rs`](../crates/homing-ledger/src/database/sharing.rs) joins the requests and deals the rows back out.

| Option | Verdict |
|---|---|
| A function in the database, with today's claim for a driver who is locked | The rule would exist twice, and need a migration. |
| Skip locked drivers | Locks are taken in the order of fingerprints and freed before the wait for the standby, so waiting is safe and short. |
| The advisory lock alone, with no lock on the driver's row | A revocation takes only the row's lock, in the last release too. The row is now locked without being rewritten. |
| `UPDATE ... FROM`, and `EXISTS` | Both let a plan that was made for empty tables scan a whole one. Left joins and scalar subqueries keep `:each` outermost. |

A party's claims come as their `HEAD`s end, and the first would start a round trip alone. So the store says how many are coming, and the ledger's worker waits up to 15 ms for them.

## A folder

Its link in `v1/photos` was the third sync of each photo. A backend that starts already makes the links of the last minute's receipts, so we tried syncing links every 5 s, after their receipts.
**That lost, and is kept as [a patch](lazy-links.patch).** It saved neither CPU nor waiting, as the figures below show, and after a power cut a confirmed photo could lack its name until a backend had started.
The audit's `synced_before_receipt` failed it with 185 faults in 576 cases. [An earlier entry](receipts-by-ledger.md) had turned it down for the same reason. A link is synced before its receipt.

The repair had a hole, which stays mended: a receipt that came just after a long outage moved its minute forward. It now also looks back from the last receipt before the backend started.
On a disk with 8 GiB free, a photo no longer goes to another thread to ask about the ballast.

## Figures

`bench/store/receipts.py` ran cf46680e and this in turns, without LTO, with everything on two cores of a busy machine. Each backend had the target's 21 photos a second, from 200 drivers, a tenth of whom send half.

| Four backends, three runs of 15 s | cf46680e | Now | Goal |
|---|---|---|---|
| Requests to the bucket | 4.24, 4.23, 4.20 | 2.48, 2.47, 2.48 | 2.3 |
| The ledger's primary, ms | 2.19, 2.03, 2.24 | 0.60, 0.71, 0.83 | 0.5 |
| The backend, ms | 4.17, 3.86, 4.27 | 2.69, 3.07, 3.58 | 2 |
| Of which its worker | 1.50, 1.38, 1.52 | 1.26, 1.38, 1.63 | |
| MinIO, ms | 6.05, 5.67, 6.11 | 3.73, 4.16, 4.78 | |
| A receipt's wait at p50; p99, ms | 27; 140, 26; 130, 28; 124 | 209; 388, 210; 394, 221; 380 | 300 more at p99 |
| The same for one backend with 3 photos a second | 34; 64, 31; 64, 31; 69 | 28; 55, 29; 71, 38; 59 | No more |

A fleet writes about four marks a second whatever its size, each with five requests and five round trips, so four backends carry a hundred times their share of those.
Twelve backends with photos of 2 kB made 2.36, 2.38 and 2.35 requests, and took the primary 0.58, 0.53 and 0.71 ms. Their p99 was 542, 348 and 1,039 ms, beside builds on the same cores.
By that trend 400 backends make 2.30 requests, which was not measured. A run of 24 backends with whole photos starved MinIO, and gave no figures.

The two changes were not measured apart. The prototype's spaced proofs alone, at 500 ms, had left the primary a third of its cost, so waiting is most of the gain.
An earlier load sent each driver's photos one after another, and showed a p99 of 574 to 579 ms, since a photo then waited out the one before. That is what an app sees that awaits each receipt while the backend is busy: 150 to 300 ms for each.

With that patch, a folder and its own ledger, at 50 photos a second on a real disk, the threads outside the worker woke 25.3 to 25.7 times for a photo, where they had woken 30.0 to 30.3 times. Two syncs preceded a receipt, and not three.
**The CPU did not fall:** 3.5, 4.2 and 3.9 ms against 3.3, 3.2 and 3.6, and nor did the wait of 8 ms. Each link was still synced later, unless its driver had sent another meanwhile. Other changes since cf46680e are in those figures too.

## What stands in the way

- **The ledger pays for round trips.** In `pg_stat_statements`, statements took under a third of the primary's time. The rest was about 1 ms for each round trip: waking, parsing, the commit, and the sender to the standby.
  A party takes two. Its proof's reading of the head could skip the commit, but a deposed primary could then name an old mark, which is a weaker proof.
- **The backend's 2 ms** has 1.3 in the worker, for the photo's packets. Outside it, SHA-256 takes 0.2 ms, and no function of the HTTP client or the signer takes over 1% of the whole.
- **A party of seven** is all that 300 ms gathers at 21 photos a second. Fewer, fuller backends gain the rest.
