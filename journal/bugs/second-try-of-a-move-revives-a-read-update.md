# A second try of a move revived an update that was read

**Found by** the independent test of the fixes to moves and restores.

**How it showed.** A phone was shown an old route again.

**Cause.** A failed `import --final` left its kept updates in the target, and the next only added.

**Fix.** The target's roll records that it has only that folder's updates and has not served, so the next try replaces them. Always clearing them would lose another folder's.

**Test.** The case `second-try-of-a-move-revives-a-read-update`.
