# `recover` deleted a resent photo that the restored ledger had as erased

**Found by** a reading of the code, and shown by the independent test of the fix for restores.

It breaks P10. A photo was erased, the ledger was backed up, and the photo was forgotten and sent again. After a restore, `recover` cleared it as a copy of the erased one. a895c637 has it too.

The same object is left by a backend that dies in a repeat of an erased photo, so giving it the receipt could bring an erased photo back.

**Fix.** Such a write, from between the receipt and the last recovery, stays `unclaimed`, as one of other bytes does. If the operator repeats `delete --forget`, the next `recover` gives it its receipt.
The cost is that a dead repeat's copy stays until a deletion selects it, or `--clear-unclaimed`.

**Test.** The case of this name.
