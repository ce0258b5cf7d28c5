# Release 0.2 can take back a bucket that allows no tab in a key

**Found by** a reading of the limits that the manual stated.

Such a bucket cannot hold the key that keeps release 0.2 out, so its `photos create` can take the bucket back after a migration. [Moving a ledger](../moving-a-ledger.md) has the argument.

**Open.** The case `earlier-create-takes-back-a-bucket-without-tabs` shows it, as an expected failure.
