# An address that alternates with a backup of the bucket gives false receipts

Status: fixed

The independent test of the store's fixes found it. A bucket was copied to a second service, and one more receipt was given. A front then sent a photo's write, copy and listing to the backup,
and the step to the store. One delivery got a second receipt, and another got a receipt for a photo that the store lacks.
It shows in every run if the front times the switch. With one request in 30 sent astray at random it did not show in 577 receipts, since the watch noticed first.

**Cause.** [A listing ties a photo to its trail](address-alternates-between-stores.md) by showing the trail's anchor, which only one store was taken to have. A backend kept an anchor for 32 photos,
however long they took, so a backup from that time had it too.

**Fix.** Anchors are made for each batch, after its three rounds. One is a copy of the step that the batch posted, and the other of the latest step of any other backend.
A posted step is itself a copy of the step that moves, where it was a plain write that any store would take. No anchor is made from a step that moves, so none keeps steps back. See `trail/locate.rs`.

**What was set aside.** An anchor from the backend's own step alone is not enough. A backup has the last step of an idle backend, and may lack another's later receipt.

**Cost.** A batch makes up to two more copies and deletions, and its photos share one listing. A receipt waits for one more request, and a photo's copy stays until its answer.

**What is left, by reading.** Only the latest of the others' steps is an anchor, and earlier ones are looked for by requests of their own. So a front that knew which key each store holds
could keep three backends' trails in two stores. That is [the mirror's case](address-alternates-between-stores.md).

**Tests.** `faults/run copied-anchor-gives-false-receipts` and `backup-lacks-another-backends-receipt`.
