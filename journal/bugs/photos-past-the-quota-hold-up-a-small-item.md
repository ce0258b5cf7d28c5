# Photos past the quota hold up a small item

The independent test of the phone's fixes found it. Behind twenty urgent photos that were over the quota, another delivery's status had no receipt after a minute.

**Cause.** Since [the fix for markers](marker-passes-a-photo-that-never-failed.md), nothing passed a photo that had yet to be tried, and each try took a longer pause.

**Fix.** While large items pause because one has failed, they stand aside with their deliveries. A marker so still waits for its own photo.

**Cost.** A small item can then pass another delivery's photo that never failed.

**Test.** `faults/run photos-past-the-quota-hold-up-a-small-item`.
