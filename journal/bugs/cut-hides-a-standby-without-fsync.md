# A cut hid a standby without fsync

**Found by** the independent test of proof after the write.

**How it showed.** A backend that had refused a standby gave receipts once it was cut off from it.

**Cause.** No answer counted as a safe answer.

**Fix.** A standby's last answer stands. A backend that has never reached it, as after a restart during the cut, still [cannot know](../proof-after-the-write.md#what-no-backend-can-tell).

**Cost.** A standby that dies with `fsync` off must be taken out of the URL.

**Tests.** The case `cut-hides-a-standby-without-fsync`. `unreached-standby-without-fsync-gives-receipts` is an expected failure, which shows what is left.
