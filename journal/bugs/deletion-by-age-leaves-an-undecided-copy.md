# A deletion by age leaves a copy of an undecided photo of 0.3.0

**Found by** the independent test of [the fix for grown copies](import-pads-a-sound-photo.md), which brought it.

**How it showed.** `recover` rebuilt the receipt of a photo that release 0.3.0 wrote, and `import` found a grown copy. The operator left the delivery `undecided` until a deletion by age erased it. The grown copy, which begins with the photo, stayed in the store. That breaks M11.
It is not served, and `verify` names it as `unclaimed`. A deletion with a later `--before`, or with none, takes it.

**Cause.** That release's keys have no time, so the second copy has the time of the import. `delete` spares a later write of other bytes, since it may have had a receipt that a restore has lost.

**A limit.** Erasing every candidate of an undecided row would also erase such a later photo, and the row does not say which kind of doubt it is. The case `undecided-copy-of-an-erased-photo-is-named` tests that `verify` names the copy and can clear it.
