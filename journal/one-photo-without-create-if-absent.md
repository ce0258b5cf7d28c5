# One photo for each delivery, without create-if-absent

**Problem.** With a disk for each backend, 49 of 100 second photos for a delivery also got receipts. One store cures that only if it
can refuse a second write. Garage, the one replicated store that we could run and that syncs, lets every racing create win.

**Two writes are the floor.** Let A write once, list, find itself alone and give a receipt. B then writes, and dies. The store holds A
and B, exactly as if the roles were swapped, so no reader can tell which has the receipt. Something more must be written before a receipt.

Rates are from `bench/store/run.py` on three Garage nodes, as a share of one bare put, in three runs.

| Option | Rate of its writes alone | After one writer dies between its writes | Verdict |
|---|---|---|---|
| An empty claim that names the digest, a list, then the photo | 0.89, 1.01, 1.03 | No other photo can ever be stored, and the claimed one is not there | Only its writes were timed |
| The photo as the claim, a list, then a copy | 0.59, 0.65, 0.66 | The next writer finishes the copy | Chosen |
| Rounds, as in Paxos | Not built | Never stuck | A paused writer could still fill the photo's key, so readers could not trust one key |
| Claims that expire | Not built | Never stuck | A pause longer than the lease would give two photos |

The empty claim is about half as fast again, and is the way to nine tenths of the bare rate. We did not take it. Nobody can tell a dead
writer of an empty claim from one that is about to put its photo, so after one death a photo that is taken again could never be stored
without an operator. To finish a dead writer's work, the claim must hold the photo, so 0.65 is the floor while one death may block nothing.
The whole backend reaches 0.55 to 0.60, so
the two lists and the read cost about a tenth.

**What is left.** Two dead writers with different photos hold a delivery up, since either may have seen itself alone. One process makes
one claim at a time for a delivery, so that takes two deaths within one write.

**What failed.**
- The model (20,000 seeds of delays, failures, late arrivals and deaths) found no second photo. Its check of progress failed at once: a
  live writer whose copy failed left its claim, and counted as a second death. It now keeps trying.
- MinIO hangs up after it refuses a conditional write, and `object_store` does not repeat the next request on that connection. Five
  of six `create` commands failed until we repeated conditional writes ourselves.

A claim is voided by a second object and not deleted, because a claim whose write timed out can arrive after its deletion.

## A photo with a receipt was lost

The first run of `bench/scale/store-and-dispatch.toml` on real machines read back 1,553 of 1,554 photos. The missing one still had its claim.

The first guess was the store's last power loss, since Garage's LMDB does not sync its last transaction. The times ruled that out.
`garage bucket inspect-object` showed one version at the photo's key, *aborted*, begun half a second before a store node was cut off.

A repeat put the same bytes at the photo's key again. Garage marks a put's version complete, which drops the older one, and marks it
aborted if the request then fails or its client hangs up. Nothing is left. Garage's later source disarms that cleanup first, but
the build that we ran does not. Our model had let a failed write arrive or not, and never erase.

Only a put has that cleanup, so a repeat now puts a fresh claim and copies it, at the cost of one more request. The model's failed puts
now erase, and three of its tests fail on the old code. The runs of `faults.py` had 858 raced deliveries and never met this.

A review found the same kind once more, by reading. `object_store` repeats a failed put, so a claim's key could be put twice, and a first
request that arrived late could erase the confirmed second. Claims now go through a client that never repeats.

## Deleting a repeat's claim

For a short while a repeat deleted its claim once the copy was confirmed, so that claims would not pile up. A review pointed out that `object_store` may have retried
that copy. If the first try straggles, and the service does not notice that its source has gone, the photo could be replaced by one with no blocks. Recent Garage checks for that,
and we could not confirm that 2.2.0 does. It was not reproduced. A stray name costs little, so the delete was taken out.
