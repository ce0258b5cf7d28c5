# A copy that lacked the last few seconds got receipts when it was put behind running backends

Status: fixed

It was found while designing [the store's proof](../proving-a-shared-store.md). A backend that had taken no step since the copy found nothing missing, so a delivery could get a second receipt.

**Cause.** Only the backend that gave the last receipt knew its step, for some seconds. If it died meanwhile, nobody ever did.

**Fix.** A receipt waits for three rounds of the watch. Each begins with a heartbeat to every balancer, waits for the answers, and looks in the store for the latest step that they know of.
The first round takes a later step, the second announces it, and the third sees that the balancers have it. Writes that end together share their rounds.

**What failed.** With two rounds, the step was announced as soon as it was taken. The model showed that a backend which was paused just before its step then took it in the copy,
and its greater number hid the lost step. Now a step is announced only after a look that came after it.

**Cost.** [The proof's page](../proving-a-shared-store.md) has the rates. Each batch is three heartbeats, a changed note for every balancer, and two more objects to write and delete.
So a backend's batches are 10 ms apart for each backend of the fleet, and 1 s at most. A dead balancer delays receipts once, by 0.2 s. With no balancer at all, each takes about 3 s more.

**What no design can see.** If every node that was told of a receipt is cut off or has lost its state, the rest hold what they would hold had the photo never come, and must answer.
That is [the fresh fleet's case](a-fresh-fleet-accepts-a-wrong-store.md). Balancers keep only the greatest step, so by reading one gap remains: a step that was taken just before a photo,
by a backend whose clock is ahead, and announced just after it, stands in for that photo's step. It matters only for a copy that was made between those two writes.

**Tests.** `faults/run young-copy-gets-receipts`, `a_receipt_outlives_its_backend_and_that_backends_disk` and `a_store_that_goes_back_by_one_receipt_stops_the_whole_fleet`.
