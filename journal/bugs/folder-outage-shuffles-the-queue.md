# A short outage of a folder store shuffles the queue

The independent test of the phone's fixes found it. The store was read-only for 3 s, and 16 photos went to the back.

**Cause.** A write that failed before the store was known to be in trouble passed for that item's own failure.

**Fix.** A session defers an item twice before it blames it.

**Cost.** An item that the store will never take is sent twice more before others pass it.

**Test.** `faults/run folder-outage-shuffles-the-queue`.
