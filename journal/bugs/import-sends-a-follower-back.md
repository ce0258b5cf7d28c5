# `import` sent a follower back to the first event

**Found by** the independent test of the fixes to moves and restores, which brought it.

**How it showed.** A store that had once been recovered imported a folder that had been recovered later. A follower that had caught up got `trimmed`, and every kept event again.

**Cause.** [The epochs that a recovery skipped](follower-skips-events-of-a-second-restore.md) are rows of `barred`, so `import` copied them, and they covered this store's own epoch.

**Fix.** They are copied only with the source's numbered events.

**Test.** The case of this name.
