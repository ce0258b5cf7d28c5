# A clock that was ahead for a moment ended sessions early

**Found by** the independent test of the fix for disputed clocks. It was never released.

**How it showed.** A backend's clock stepped 50 s ahead and back. Later, with every clock right, a token with 50 s left was called expired, and its app sent nothing more.

**Cause.** A session followed steps ahead but no longer steps back, so that one which the later of two disputed times had admitted would not fall to the earlier.

**Fix.** A session's time is kept between the two: it rises to the earlier and falls to the later. It still never falls below its own count.

**Test.** The case of this name.

**Cost.** None.
