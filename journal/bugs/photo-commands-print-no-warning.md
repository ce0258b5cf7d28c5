# `homing photos` printed none of its warnings

**Found by** the independent test of the fixes to moves and restores.

**How it showed.** `import` left a write in its folder, said "already there", and exited with 0. By the code it was as silent about kept updates that it left, and about a ledger that was elsewhere or had lost commits.

**Cause.** Those warnings go to the log, and these commands had none.

**Fix.** They go to standard error.

**Test.** The case `import-leaves-an-erased-and-resent-photo`, whose operator acts only on such a warning.
