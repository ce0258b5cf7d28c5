# An absent new part stops the first part's events from before a split

Status: fixed

**Found by** the independent test of the fixes to moves and restores.

**Cause.** Their headers and bodies are read from the new part, and the whole page is `unknown` meanwhile.

**Fix.** The split leaves those headers and bodies in the events' part, as rows of `photos` with negative times, which no release lists. An erasure drops that row first, and `recover` drops any that a restore has brought back.
An event that has no such row still asks its receipt's part. That is so after the last release's split, and for an erased item.

**What was set aside.** A new table needs new grants. An event's `note` is read by the last release as its session.

**Cost.** The old part keeps one row for each moved receipt that has an event, until that is erased. The last release's `delete` does not drop it. An erasure takes one more request for each earlier part.

**Tests.** The cases `absent-new-part-stops-the-first-parts-events` and `first-part-keeps-an-erased-items-body`.

**Later.** Remnants got [a table of their own](../migrating-the-ledger.md), and an erasure now leaves an empty one. The case `erased-items-event-waits-for-the-new-part` tests that.
