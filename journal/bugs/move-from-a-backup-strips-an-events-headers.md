# A move that began from a backup lost an event's headers

**Found by** the independent test of the fixes to moves and restores, which brought it.

**How it showed.** The first `import` was of a backup whose files were newer than its ledger, as the manual's order makes them. After `import --final`, the newest item's only event had no headers.

**Cause.** The first import [took the write that its ledger lacked](import-skips-what-a-damaged-ledger-lacks.md), with the time of its key. The adopted event has the true receipt's time, by which alone it looked for its headers.

**Fix.** An event finds its receipt by key and digest too, as it did before.

**Test.** The case of this name.
