# A killed import left an erased photo's bytes

**Found by** the independent test of the fixes to moves and restores.

**How it showed.** The bucket had them after the move.

**Cause.** They had no row when the erasure came.

**Fix.** A final import deletes writes whose keys are erased.

**Test.** The case `killed-import-leaves-an-erased-photos-bytes`.
