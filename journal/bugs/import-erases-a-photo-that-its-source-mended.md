# `import` erased a photo that its source had mended

**Found by** the independent test of the fixes to moves and restores.

**How it showed.** A migrated photo was reported as erased.

**Cause.** A mend bars a key as an erasure does, and the row had no digest.

**Fix.** With no digest, the same time and size show the same receipt.

**Test.** The case `import-erases-a-photo-that-its-source-mended`.
