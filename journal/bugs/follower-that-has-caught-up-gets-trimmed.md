# A follower that had caught up got `trimmed`

**Found by** the independent test of the store's procedures, which saw it once.

**How it showed.** `recover` and then a deletion by age came between two of its requests. It was told that it had missed events.

**Cause.** The last event that two epochs share was sought among the events, and none of the follower's epoch was left.

**Fix.** `recover` records the last number of the epoch that it ends, in a row that trimming leaves. The row names its ledger and part, since moves and splits copy it.

**Cost.** One row for each recovery. If 0.3.0 made the recovery, or the ledger has moved since, the answer can still be a needless `trimmed`.

**Test.** The case of this name.
