# A move into two parts stopped the second's events

**Found by** the independent test of the fixes to moves and restores.

**How it showed.** Its relay panicked.

**Cause.** The new move emptied `relay` in every part, and filled it in the first.

**Fix.** Each part ends with its row.

**Test.** The case `move-into-two-parts-stops-the-seconds-events`.
