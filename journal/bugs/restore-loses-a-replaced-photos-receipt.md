# A restore lost the receipt of a photo that had replaced another

**Found by** the independent test of the operator's tools.

**How it showed.** A third photo got the delivery.

**Cause.** A rebuild yielded to any row, even one whose bytes were gone.

**Fix.** The only surviving write gets the receipt if it is newer than the ledger. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** The case `restore-loses-a-replaced-photos-receipt`.
