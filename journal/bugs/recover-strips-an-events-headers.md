# `recover` took the headers off an item's event

**Found by** the independent test of the fix for restores. [That fix](resent-photo-is-cleared-beside-its-first-write.md) brought it.

It breaks E2. A backend died in a repeat of an item, and left a spare write. The ledger was restored. After `recover`, the item's only event had no headers. a895c637 keeps them.

**Cause.** An event finds its headers by its receipt's time, which `recover` moved to that of the last write.

**Fix.** `recover` [changes no receipt's time](redated-receipts.md). A first fix matched events by key and digest too, which a backend of a895c637 does not.

**Tests.** The case of this name, and `recover-strips-headers-for-the-last-release`.
