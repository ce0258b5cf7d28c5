# A backup revived what the last release had imported

**Found by** the independent test of the fixes to moves and restores.

**How it showed.** A forgotten photo was served again.

**Cause.** That release imported under fresh keys, so the bar was on a key that the folder never had.

**Fix.** Forgetting bars the content, and `import` heeds that unless its source was sent those bytes again.

**Test.** The case `backup-revives-what-the-last-release-imported`.
