# Once phones have filled a folder's disk, `homing photos delete` fails, so no command can free any space

**Found by** the independent test of the ledger.

**Kind:** broken promise. **It takes** an ordinary fault.

The promise, in docs/photo-store.md: for the cause `full`, "Free some space", and "`delete` erases items."

Steps: a folder with its own ledger has a disk of 40 MB to itself. Four drivers send photos until the store is `full`. Another sends small items until they stop too, which took about two dozen. The operator runs `homing photos delete --driver driver0`.

Expected: that driver's photos go, and receipts come again. Got: exit 2, with "ledger.sqlite: database or disk is full". Nothing is freed. The backend cannot renew its lease either. What is left is to enlarge the disk, or to remove photos that have receipts by hand, under both of their names.

It showed in 4 of 4 runs. The control, with a larger disk, showed it in 0 of 4. In one run with photos alone, 44 kB stayed free, and `delete` worked.

Cause: the ledger shares the photos' disk, and nothing keeps room for it. `Folder::write` (crates/homing-store/src/folder.rs:125) takes any photo that fits, and small items then take the rest. SQLite can no longer grow its file, so its log is never reset, and every commit fails. `delete` must commit its `Erase` before it removes a byte.

Revocations and kept updates need commits too, and a takeover needs room for a whole copy.

**Fix.** Once less than 4 GiB is free, backends keep a file of up to 16 MiB, which `delete` [frees first](spent-ballast-leaves-a-folder-full-for-good.md). It also removes each photo's link at once, so that room grows as it goes.

**What failed.** Refusing photos below a reserve broke `store-stays-full`, which demands a receipt for any photo that fits. Nor would it have held against other programs.

**Cost.** That room. A file system without `fallocate` gets no such file.

**Test.** The case `full-folder-refuses-to-delete`.
