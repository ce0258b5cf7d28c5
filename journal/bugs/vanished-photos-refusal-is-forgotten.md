# A vanished photo's refusal is forgotten

The independent test of the clients found it. A queued file was deleted, and an app that ended before it read outcomes never heard of the loss.

**Cause.** An outcome was saved only by renaming the item's file.

**Fix.** If there is no file to rename, an empty one is made. `cancel` no longer takes a missing file for a settled item either.

A file that is deleted while no client has the folder still gets no outcome, since the folder's listing is the only record. The fault model says so, and `photo-deleted-between-runs-harms-no-other` checks that the rest of the queue is sent.

**Cost.** None.

**Test.** `faults/run vanished-photos-refusal-is-forgotten`.
