# A full disk shows a read update again

The independent test of the phone found it. A folder was first opened on a full disk, and an update was shown by two runs.

**Cause.** Failures to write and to sync the update's record were dropped.

**Fix.** An update is shown only once its record is synced, and the disk is tried each second. A kept one is called read only once its confirmation is synced. `why_updates_wait` tells the app.

**Cost.** A phone whose disk was full before its folder was made shows no update until it has room. A kept update takes a second sync.

**Test.** `faults/run full-disk-shows-a-read-update-again`, and `a_record_that_the_disk_refused_is_written_later`.
