# A trial of the bucket dropped a move's events

**Found by** the independent test of the fixes to moves and restores.

**How it showed.** A follower skipped them.

**Cause.** Events that could not keep their numbers were announced only by a final import.

**Fix.** Every import announces them.

**Test.** The case `trial-of-the-bucket-drops-a-moves-events`.
