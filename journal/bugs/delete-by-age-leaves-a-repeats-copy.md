# A deletion by age leaves a later copy of the erased photo, and `recover` gives that a receipt

**Found by** the independent test of the later fixes to the store and to updates.

**Kind:** wrong answer. **It takes** an ordinary fault.

The promise, in docs/photo-store.md: "`delete` erases items with every copy of them". The rule: "erased stays erased".

Steps: a photo has its receipt. Its repeat is written while the ledger is cut off, and the backend dies. `delete --before T --forget`, with T between the two. Then `recover`.

Expected: no bytes are left. Got: the orphan stays, and `recover` serves the erased photo again. In the control T follows both. a895c637 has it too, and 168f7272 removed the comparison that had mended it.

Cause: `erase_copy` (crates/homing-store/src/tools/delete.rs) now compares digests only when it has no selection.

Fix: spare a later write of the same bytes only if the row's own object was already gone before this deletion.

**Open.** The case of this name is an expected failure.
