# The manual's repeated deletion erased too much

**Found by** the independent test of the fixes to moves and restores.

**How it showed.** A deletion by age also took the photos that it had spared.

**Cause.** The step gave every deletion the time of its first run as its bound.

**Fix.** A deletion that had a bound keeps it. The case guards only against the old wording.

**Test.** The case `repeated-deletion-by-age-erases-every-photo`.
