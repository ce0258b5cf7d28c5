# A deletion that frees nothing spends the ballast, and `delete` then never works on the full folder

**Found by** the independent test of the operator's tools.

**How it showed.** Phones filled a folder that has its own ledger. The nightly `homing photos delete --before 90d` found nothing to erase, and exited with 0.
Waiting phones took the room that it had freed. Every later `delete` exited with 2, "database or disk is full", even with the backend stopped. No command could free a byte, and no photo got a receipt again.

**It breaks** "`homing photos delete` works on a full folder" (`docs/photo-store.md`, When the store fails), which is the remedy for `full`.

**Cause.** `delete` calls `ballast::drop_if_full` first, whatever it will erase, and never puts the ballast back. Backends make it again only when there is room for two,
and meanwhile give that room to photos and small items. So any deletion that frees less than the ballast's size (16 MiB on a real disk) uses it up for good.

**Fix.** The ballast's room belongs to the ledger. `delete` now empties the file and does not remove it, so its length tells what is owed. No photo, piece or new small item takes that room, and backends fill the ballast again.

**Cost.** After a deletion on a full disk, new items wait until the ballast has its room back. With a folder's own ledger, each item takes one more look at the disk's room.

**Test.** The case of this name.
