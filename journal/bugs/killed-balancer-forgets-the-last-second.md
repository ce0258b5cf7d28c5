# A balancer that is killed within a second of a receipt forgets its step

Status: fixed

The independent test of the store's fixes found it. The backend and every balancer are killed just after a receipt, the backend loses its state directory, and the store is put back in place to just before that photo.
A different photo then gets a receipt for the same delivery. Release 0.2 does the same however the nodes stop.

**Cause.** A balancer answered a heartbeat from memory, and wrote its state once a second.

**Fix.** A balancer writes its state as soon as it hears a greater note. After the third round of [an answer](young-copy-gets-receipts.md), the backend's heartbeats name the batch's note,
and each balancer says whether that is on its disk, is being written, or could not be. It answers at once, so a slow disk takes no balancer out of service.
The wait runs beside the watch, and later batches share it. See `watch/keeper.rs` and `Server::keep_note`.

| Balancers | The receipt |
|---|---|
| One has written it | Waits 0.2 s for the others, so one bad disk stops nothing |
| None has, and one is writing | Waits, and after 20 s the phone is told to send the photo again |
| All are of release 0.2, have failed to write, or are silent | Goes, since they count as [nodes that have lost their state or are cut off](a-fresh-fleet-accepts-a-wrong-store.md) |

**What was set aside.** Stopping receipts when the write fails would let one full disk stop a small fleet's photos. Sending the note that is on the disk in every answer would have left heartbeats little room.

**Cost.** Each batch takes a write and two syncs on every balancer, up to about 100 times a second in a busy fleet, and a few more heartbeats. A receipt waits for that write.

**Tests.** `faults/run killed-balancer-forgets-the-last-second`, `receipt-outruns-a-slow-balancers-disk` and `hung-balancers-disk-holds-receipts`,
and `a_note_is_kept_only_once_a_write_that_holds_it_has_ended`.
