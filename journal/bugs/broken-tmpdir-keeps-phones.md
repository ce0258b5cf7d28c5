# A backend whose `$TMPDIR` was full refused large photos for ever, but stayed ready and kept its phones

Status: fixed

The independent test of the store found it. Between 5 and 13 of 24 phones were still waiting after 45 s or more, beside a backend that worked.

**Cause.** A failed photo asked for a trial write, but the trial went from memory to the bucket and passed.

**Fix.** After a spool has failed, each trial first spools as many bytes, until that works. The log names `$TMPDIR`, and no longer calls the store full.
A failed trial [holds no photo back](store-stays-full.md), so small photos are still stored if every backend's `$TMPDIR` is broken.

**Test.** `faults/run broken-tmpdir-keeps-phones`.
