# An uploaded marker passes a queued photo

The independent test of the phone's fixes found it. A marker was uploaded after `enqueue` had returned for its photo, and was stored first.

**Cause.** The folder's task was reading a large file, and had yet to tell the phone's list of the photo.

**Fix.** An upload first passes on the folder's changes.

**Cost.** None.

**Test.** `faults/run uploaded-marker-passes-a-queued-photo`.
