# `import` put a padded file in a sound photo's place

**Found by** the independent test of the fixes to moves and restores, which brought it.

**How it showed.** `recover` had rebuilt a receipt from the whole photo. The damaged folder's file was filled up to a block with zeros. `import` gave that file the receipt, and the true photo was then refused.

**Cause.** [A longer file corrects a rebuilt receipt](import-sets-aside-what-recover-got-damaged.md), whatever its further bytes are.

**Fix.** Zeros alone correct nothing, so such a file is set aside as a conflict, unless its own ledger vouches for it.

**What cannot be fixed.** A file that has grown by other bytes is still taken. With no digest in either ledger, it reads just as a whole photo does beside half of one.

**Test.** The case of this name.
