# A follower skipped what a restore imported

**Found by** the independent test of the fixes to moves and restores.

**How it showed.** It got neither the event nor `trimmed`.

**Cause.** `import` announced only what its source had not published.

**Fix.** It announces every receipt that it gives back to its own store.

**Test.** The case `follower-skips-what-a-restore-imports`.
