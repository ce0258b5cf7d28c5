# A backlog of small items closes sessions

**Found by** the independent test of the fix for budgets. That fix brought it.

**How it showed.** The ledger was down, and 300 drivers on a worker of 32 MiB each had 32 items of 300 bytes, with one header. 170 sessions were closed for memory, though an outage of the ledger must stop none.
With the ledger up, the same burst closed 39. Release a895c637 closed none.

**Cause.** [Open items were newly charged](items-headers-take-gigabytes.md) to their sessions, at 6 kB each, and nothing but a close held that sum down.

**Fix.** Once such charges take half of a worker's budget, a session that has 4 KiB of them has its further items deferred. A small item is charged in full from its heading on, so that it cannot grow after it was let in.

**Cost.** A worker of 32 MiB has about 2,800 such items under way, and the rest wait out their phones' pauses.

**Test.** The case of this name.
