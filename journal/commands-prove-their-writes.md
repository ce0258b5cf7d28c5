# Commands prove each write

**The problem.** Backends [prove each write](proof-after-the-write.md), but commands looked at the store only as they began and ended. With a bucket's address turned to another bucket for 50 ms,
`import --final` of 100 photos exited with 0 and lost 4 to 13 of them, in four runs. Turned for one read and one write, it judged a sound photo missing, wrote it to the wrong bucket, and deleted it from the right one.

**The rules** now have one owner each.

| Rule | Owner |
|---|---|
| A write counts once a later proof has passed and the store then holds it. That includes bytes that were already there, since an earlier run may have left them in the wrong bucket. | `proof/mod.rs` |
| A photo is missing or damaged only if a second read, after a proof, agrees. | `reconcile::look_at` |
| A mending deletes the old object only if it can be read and is not the photo. | `reconcile::replace` |

The first rule alone passed the three cases. The second stops `verify` from naming sound photos, and the third means that two turns of the address in the wrong places still delete nothing sound.
`recover` works while the ledger is closed, where a backend's proof refuses everything. It has just given the store a new label, so there the label is the proof.

**The cost** is a `HEAD` and a shared proof for each imported photo, and a second read of each that is lost. I did not time it.

## A key that the store will not serve

A repeat wrote the photo again under its key, and waited if that still could not be read. Each try left a copy. The receipt now takes the copy, and by the third rule the old object stays.
No error shows whether such a fault will pass. So a passing one now gives the photo a second key and a second event, as any mending does, where it used to give none. Both keys lead to the photo until `verify` clears the spare.

## What `check` tries

It passed a full folder, and one that lacked its newest photo, while their backends were impaired. It now calls the backend's own trial and its own search for that photo. It does not write an ask, since that would make the serving backends write marks for a command.

A bucket's rule that expires every object takes the label first, since that is written once. Rewriting the label now and then would keep it, but its time is what tells the store from a copy.
So `check` fails on the service's `x-amz-expiration` header, and backends warn each hour. No header tells of a move to an archive tier before it happens, so the manual alone covers that.
