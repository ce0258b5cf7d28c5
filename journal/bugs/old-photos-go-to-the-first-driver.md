# Photos that release 0.2 queued before a first session go to whoever opens the folder

Status: open

It is what remains of [an earlier bug](shift-change-takes-photos.md). Bob opened a folder in which Ann had queued a photo, and it was stored as his.

**Cause.** Release 0.2 names the folder's driver only at its first welcome, so nothing on the disk says whose the photo is. A folder with no owner goes to the first driver
(`homing-courier/src/client/folder.rs`). Holding such photos back would keep them from their own driver too.

**Test.** `faults/run old-photos-go-to-the-first-driver` shows it, with a file in that release's format.
