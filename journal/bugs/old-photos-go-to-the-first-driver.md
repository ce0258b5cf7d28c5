# Photos that release 0.2 queued before a first session go to whoever opens the folder

Status: proven impossible

It is what remains of [an earlier bug](shift-change-takes-photos.md). Bob opened a folder in which Ann had queued a photo, and it was stored as his.

**Cause.** Release 0.2 names the folder's driver only at its first welcome, so nothing on the disk says whose the photo is. A folder with no owner goes to the first driver
(`homing-courier/src/client/folder.rs`).

**Why no fix exists.** Ann queues a photo offline and opens the folder after the upgrade, or Bob queues the same bytes and Ann opens it. That release wrote the same files in both histories, no backend heard of either,
and the app makes the same calls. The photo was confirmed as saved, so it must be sent in the first, and it is then sent in the second. Holding it until the app vouches for it would lose it for every app that was written for that release.

**Test.** `faults/run old-photos-go-to-the-first-driver` shows it, with a file in that release's format.

**Later.** The app must now name the driver, who owns the folder from that first run. The manual states the rest, and the case checks that a second driver is refused.

The case `first-driver-to-open-an-old-folder-keeps-it` checks what the fault model says of the rest.
