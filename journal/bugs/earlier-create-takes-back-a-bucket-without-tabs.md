# Release 0.2 can take back a bucket that allows no tab in a key

**Found by** a reading of the limits that the manual stated.

Such a bucket cannot hold the key that keeps release 0.2 out, so its `photos create` can take the bucket back after a migration. [Moving a ledger](../moving-a-ledger.md) and [reconciling copies](../reconciling-copies.md) say what cannot be fixed.

**Open.** The case `earlier-create-takes-back-a-bucket-without-tabs` shows it, as an expected failure.
