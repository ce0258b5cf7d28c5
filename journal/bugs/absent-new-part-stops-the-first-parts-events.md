# An absent new part stops the first part's events from before a split

Status: open

**Found by** the independent test of the fixes to moves and restores.

**Cause.** Their headers and bodies are read from the new part, and the whole page is `unknown` meanwhile.

**What was set aside.** Copies in the first part would outlive an erasure.

**Test.** The case `absent-new-part-stops-the-first-parts-events`, which is expected to fail.
