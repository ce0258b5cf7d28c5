# A repeated deletion misses a photo that was restored from a copy

Status: open

**Found by** the independent test of the fixes to moves and restores.

**Cause.** Its rebuilt receipt has the time of the copying, which `--before` does not select.

**What was set aside.** An earlier time would let the deletion erase photos that came after it. The manual says to delete such items by delivery.

**Test.** The case `repeated-deletion-misses-a-restored-photo`, which is expected to fail.
