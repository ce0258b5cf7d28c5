# Release 0.2 can take back a bucket that allows no tab in a key

**Found by** a reading of the limits that the manual stated.

Such a bucket cannot hold the key that keeps release 0.2 out, so its `photos create` can take the bucket back after a migration.

**Fix.** That release also fails a listing in which a key has two slashes in a row. Such a key is written where the tab is refused. A service that takes neither still gets a warning, for [the reason given here](../moving-a-ledger.md#what-cannot-be-fixed).

**Test.** The case `earlier-create-takes-back-a-bucket-without-tabs`.

**Since then,** that key and its cases [have gone](../only-the-last-release.md). The operator withdraws that release's access.
