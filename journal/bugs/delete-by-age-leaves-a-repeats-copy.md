# A deletion by age leaves a later copy of the erased photo, and `recover` gives that a receipt

**Found by** the independent test of the later fixes to the store and to updates.

**Kind:** wrong answer. **It takes** an ordinary fault.

The promise, in docs/photo-store.md: "`delete` erases items with every copy of them". The rule: "erased stays erased".

Steps: a photo has its receipt. Its repeat is written while the ledger is cut off, and the backend dies. `delete --before T --forget`, with T between the two. Then `recover`.

Expected: no bytes are left. Got: the orphan stays, and `recover` serves the erased photo again. In the control T follows both. a895c637 has it too, and 168f7272 removed the comparison that had mended it.

Cause: `erase_copy` (crates/homing-store/src/tools/delete.rs) now compares digests only when it has no selection.

**Fix.** A write with the erased bytes always goes. Sparing it was meant for a photo that was sent again, and `recover` now gives that a row of its own first.
Asking whether the row's object was already gone was set aside, since a deletion that is killed and run again would find it so.

**Cost.** `delete` reads an erased item's later writes.

**Test.** The case of this name.
