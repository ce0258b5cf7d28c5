# A late salvage called a confirmed photo erased, if an earlier release once forgot the same bytes

Status: fixed

**Found by** a model's test of [the fix for spare copies](old-backup-revives-a-forgotten-photo-from-its-spare.md), which brought it. No release had it.

**How it showed.** cf46680e forgot a photo, and after the upgrade it was sent again and confirmed. A restore lost that receipt. An hour later, `import` of the damaged folder counted the photo as erased, and exited with 0.

**Cause.** Where no row dated the forgetting, `IsForgotten` in homing-ledger took any write of those bytes that was 240 ages old for a spare, even one that was made afterwards.

**Fix.** That rule is undone, since a lost photo is worse than one that must be deleted again. A write now counts as forgotten only if a row shows that it came first.

**What it cost.** The spare of a photo that an earlier release forgot comes back from an old backup, as it does in that release. A time for the migration would bound such forgettings, but no ledger records one, and that was not tried.

**Test.** `salvage-drops-a-photo-that-was-sent-again`.
