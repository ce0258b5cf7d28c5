# A copy that lacks the last few seconds gets receipts when it is put behind running backends

Status: partly fixed

It was found while designing [the store's proof](../proving-a-shared-store.md). A backend that has taken no step since the copy finds nothing missing, so a delivery can get a second receipt.

**Cause.** Only the backend that gave the last receipt knows its step, until it posts that step or finds it missing. It drew lots to post, so in a quiet fleet that could take a minute.

**Fix.** A backend's chance to post doubles each second, so a step is out within 2 s and one more for each doubling of the fleet: 11 s for 400 backends.
A draining backend posts in the next round, which is 0.2 s. Balancers remember the latest step after its backend has gone.

**What is left.** The backend dies inside that time, and the store goes back to before its receipt. Or another backend answers before the step has reached it.

Take two histories. In one, a backend stores a photo, gives its receipt and dies, and the store goes back. In the other, it dies just before the photo arrives.
If the receipt waited for no other node, all survivors hold the same memory and read the same store in both. They must answer in the second, so they answer in the first.
Refusing after every death would stop the fleet for an operator each time.

So only a receipt that waits for other nodes can do better, and the same argument holds again once those nodes restart too. That design was not built.
Each receipt would post a step, wait for the balancers to echo it, and look for the step that they return. That is about four more requests and a heartbeat to every balancer for each receipt,
and it saves no photo, since the store has already lost the first.

**Tests.** `a_receipt_soon_outlives_its_backend_and_that_backends_disk` shows the fix, and `faults/run young-copy-gets-receipts` what is left.
