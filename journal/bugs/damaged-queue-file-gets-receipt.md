# A queued photo that was damaged on the phone's disk got a receipt

Status: fixed

The independent test of the clients and connectors found it. A file that had lost half its length was stored, and the true photo then
got `Conflict` for good.

**Cause.** A queued file had no checksum. A receipt also emptied its file with no sync after the rename, so a loss of power could leave
an empty photo waiting.

**Fix.** A file's name holds 8 bytes of its SHA-256, and a mismatch gives `Malformed` without sending. The rename is synced before the
file is emptied.

**Test.** `a_photo_that_is_damaged_or_gone_is_refused_and_not_sent`. No test cuts the power.

**Cost.** Each queued photo is hashed twice, and costs one more sync of the folder. Files that release 0.2.0 queued have no checksum,
and are sent unchecked. That release does not see the newer files.
