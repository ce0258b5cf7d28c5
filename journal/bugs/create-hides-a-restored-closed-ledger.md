# `create` opened a restored ledger with no rebuild, if a move had it closed at its backup

Status: fixed

**Found by** a model's test of [the fix for a repeated `create`](killed-create-gives-an-orphan-a-receipt.md), which brought it. No release had it.

**How it showed.** A failed `import --final` left a folder's ledger closed, and it was backed up so. The move was given up, photos got receipts, and that backup was restored. `create` exited with 0, those photos had no receipts, and a second photo of one delivery got one.

**Cause.** The backup had the bar that says that a closed ledger needs only a label. That was true when it was taken.

**Fix.** The bar counts only while the store still has that ledger's label, and giving up the move writes a new one. Otherwise `create` rebuilds the receipts.

**What it cost.** A `create` that is killed between writing the label and recording it rebuilds too, so it can give an orphan a receipt.

**Test.** `create-hides-a-restored-closed-ledger`.
