# An upload that had long stood still made a short drain last 10 s

Status: fixed

The audit found it. A drain of 4 s took 10.4 s, for uploads that had brought nothing for 50 s. The manual keeps only those that advanced in the last 10 s.

**Cause.** A drain began to watch an upload when it first asked its session to move, and counted that look as an advance.

**Fix.** A session notes when an upload last began or brought new bytes, and the drain keeps no record of its own. Counting the first look as a standstill would have cut off an upload that had paused for only a few seconds.

**Cost.** Each session has 8 more bytes, and each run of a stream's data takes one more comparison.

**Test.** The case of this name.
