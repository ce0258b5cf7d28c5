# A second try of a move revives an update that was read

Status: open

**Found by** the independent test of the fixes to moves and restores.

**Cause.** A failed `import --final` leaves its kept updates in the target, and the next only adds.

**What was set aside.** Clearing them again would lose another folder's, since no row says where it came from.

**Test.** The case `second-try-of-a-move-revives-a-read-update`, which is expected to fail.
