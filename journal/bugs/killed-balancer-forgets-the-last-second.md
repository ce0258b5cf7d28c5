# A balancer that is killed within a second of a receipt forgets its step

Status: open

The independent test of the store's fixes found it. The backend and every balancer are killed just after a receipt, the backend loses its state directory, and the store is put back in place to just before that photo.
A different photo then gets a receipt for the same delivery. Release 0.2 does the same however the nodes stop.

**Cause.** A balancer answers a heartbeat from memory, and writes its state once a second.

**What a fix needs.** None has been built. The third round of [an answer](young-copy-gets-receipts.md) would wait until the balancers say that the step is on their disks.

- A balancer cannot just delay its answer, since workers judge it by that answer, and a slow disk would take it out of service. So a heartbeat needs a field for the note that is on disk, and the balancer's core must learn when a write has ended.
- Every balancer would write and sync its state for each batch, about 100 times a second in a busy fleet, and each receipt would wait for that.
- A receipt must either stop while the balancers' disks fail, or go on without them as it does now.

Writing the state at once, without waiting for it, would narrow the second to the time of one write. It has the cost of those writes and does not close the gap.

**Test.** `faults/run killed-balancer-forgets-the-last-second`, which is expected to fail.
