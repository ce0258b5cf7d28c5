# An address that alternates with a backup of the bucket gives false receipts

Status: open

The independent test of the store's fixes found it. A bucket was copied to a second service, and one more receipt was given. A front then sent a photo's write, copy and listing to the backup,
and the step to the store. One delivery got a second receipt, and another got a receipt for a photo that the store lacks.
It shows in every run if the front times the switch. With one request in 30 sent astray at random it did not show in 577 receipts, since the watch noticed first.

**Cause.** [A listing ties a photo to its trail](address-alternates-between-stores.md) by showing the trail's anchor, which only one store is taken to have. A backend keeps an anchor for 32 photos,
however long they take, so a backup from that time has it too. See `trail/locate.rs`.

**What a fix needs.** The listing must show something that was made from the last step, such as an anchor that is dropped whenever a step is taken. A backup that lacks a receipt of that backend then lacks the anchor.
This has not been tried, because it is not safe by itself. Under load an anchor's copy often finds that its step has moved on, and its second try [keeps steps back](anchor-renewal-holds-every-receipt.md),
so every batch could wait for several such tries. The step should instead make the next anchor, once for each batch. That costs a copy and a deletion for each batch,
and leaves a deleted directory under `v1/checks/` for each, which [a bucket that keeps versions may walk](versioned-bucket-slows-with-every-photo.md). Both need measuring.

**Until then.** Never let the store's address lead to a copy of the bucket while backends run.

**Test.** `faults/run copied-anchor-gives-false-receipts` is an expected failure.
