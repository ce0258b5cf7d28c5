# The key that keeps release 0.2 out spoils other programs' listings

**Found by** a reading of the limits that the manual stated.

Programs that use the crate `object_store` cannot list all of `v1/` in a bucket, because that key has a tab. They can list `v1/photos/`. [Moving a ledger](../moving-a-ledger.md) has the argument.

**Fix.** That key is [no longer written](../only-the-last-release.md), and an operator may delete one that is there.

**Test.** The cases `fence-spoils-other-programs-listings` and `last-releases-fence-can-be-deleted`.
