# A folder that small items have filled stays full after they are erased

**Found by** the independent test of [the fix to the ballast](spent-ballast-leaves-a-folder-full-for-good.md), which brought it.

**How it showed.** Two backends shared a folder with its own ledger, which 3,548 small items had filled. All were erased and forgotten. Then 96 more got receipts, and the rest waited, though the ledger's file had 16 MiB free. Each further `delete` let 96 more in.
Before that fix, 6,853 got theirs, but no `delete` worked again. A lone backend was spared by chance, since it closes the ledger after a failed commit, which empties the log.

**Cause.** SQLite's file never shrinks, so erasing small items frees no room on the disk. The log filled what there was, the ballast lent its half, and no new item may come until that is back.

**Fix.** A small item is also taken while a megabyte of the ledger's file is free, since it then takes none of the disk. In the same run, 3,218 got receipts.

**Cost.** One more read for each small item while the ballast is lent.

**Test.** The case of this name.

**An independent reading.** On a full disk of 128 MiB, 714 small items took the room of 1,000 erased ones, and all were listed. Each later `delete` worked, also after another writer had taken the ballast's room.
