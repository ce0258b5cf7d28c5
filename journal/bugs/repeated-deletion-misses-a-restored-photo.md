# A repeated deletion misses a photo that was restored from a copy

Status: fixed

**Found by** the independent test of the fixes to moves and restores.

**Cause.** Its rebuilt receipt has the time of the copying, which `--before` does not select.

**Fix.** A rebuilt receipt goes by [the time in its key](../time-in-a-key.md). A photo that release 0.3 wrote has none, so the manual still says to delete those by delivery.

**Test.** The case `repeated-deletion-misses-a-restored-photo`.
