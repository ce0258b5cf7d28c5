# A queued file that was cut short got a receipt, and one that was briefly away was refused

Status: fixed

The independent test of the phone saw the first once, and found the second by reading. Tests then showed both.

**Cause.** A queued file had no checksum, and any missing file was taken for gone. A receipt also emptied its file with no sync
after the rename, so a loss of power could leave an empty photo waiting.

**Fix.** A file's name holds 8 bytes of its SHA-256, and a mismatch gives `Malformed` without sending. A file is gone only if its
folder can be listed and lacks it. The rename is synced before the file is emptied.

**Test.** `a_photo_that_is_damaged_or_gone_is_refused_and_not_sent` and `a_folder_that_is_away_for_a_moment_loses_no_photo`. No
test cuts the power.

**Cost.** Each queued photo is hashed twice, and costs one more sync of the folder. Files that release 0.2.0 queued have no
checksum, and are sent unchecked. That release does not see the newer files.
