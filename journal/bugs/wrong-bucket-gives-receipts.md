# A wrong bucket gave receipts

**Found by** the independent test of logins.

**How it showed.** An endpoint was turned to an empty bucket, and ten photos got receipts that the store never had.

**Cause.** A claim carried the label of the last look.

**Fix.** A claim waits for a read of the label that began after its write, and then for a read of the photo itself. [Proof after the write](../proof-after-the-write.md) has the cost, and the options that were set aside.

**Test.** The cases `wrong-bucket-gives-receipts` and `address-turns-back-before-the-label-is-read`.
