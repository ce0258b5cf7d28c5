# A copy under a minute old gets receipts when it is put behind running backends

Status: open

It was found while designing [the store's proof](../proving-a-shared-store.md). A backend that has taken no step since the copy finds nothing missing, so a delivery can get a second receipt.

**Cause.** Only the backend that gave the last receipt knows its step, until it posts that step or finds it missing. While it lives, the fleet stops within seconds.
If it dies first, nobody is left to tell. A second receipt was still given 20 s after the store went back, which is the longest wait that was tried.

**Test.** `faults/run young-copy-gets-receipts` shows it.
