# `create` opened a restored ledger with no rebuild, if a move had it closed at its backup

Status: fixed

**Found by** a model's test of [the fix for a repeated `create`](killed-create-gives-an-orphan-a-receipt.md), which brought it. No release had it.

**How it showed.** A failed `import --final` left a folder's ledger closed, and it was backed up so. The move was given up, photos got receipts, and that backup was restored. `create` exited with 0, those photos had no receipts, and a second photo of one delivery got one.

**Cause.** The backup had the bar that says that a closed ledger needs only a label. That was true when it was taken.

**Fix.** The bar counts only while the store still has that ledger's label, and giving up the move writes a new one. It also counts under the very next label, if no mark and no count of commits names that, since a killed `create` leaves such a one. Otherwise `create` rebuilds the receipts.

**What failed.** The first fix took only the ledger's own label. A second reader cut `create` short between writing the next one and recording it, and the rerun gave an orphan a receipt.

**Test.** `create-hides-a-restored-closed-ledger` and `create-cut-after-its-label`.
