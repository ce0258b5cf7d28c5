# A repeated `import` makes a delivery undecided again

**Found by** the independent test of [the fix for grown copies](import-pads-a-sound-photo.md), which brought it.

**How it showed.** An imported copy had grown, so its delivery became `undecided`. The operator removed the longer one and ran `verify`, and the photo was served. The same `import` was then run again, and the photo was no longer listed or served.
The manual says that `import` is safe to repeat, and step 5 of a restore asks for that.

**Cause.** After the choice, the receipt is a rebuilt one under its first key again, just as it was before the doubt.

**Fix.** An undecided row's key names both digests, and the choice bars it. `import` raises no doubt that has such a bar, and sets the longer copy aside as a conflict.
`recover` still does, since a longer copy that it finds has overwritten the chosen one.

**Test.** The case of this name.

**An independent reading.** The choice outlasted two more rounds of `import`, `recover` and `verify`. After a `delete`, with or without `--forget`, none of the three brought either copy back.
