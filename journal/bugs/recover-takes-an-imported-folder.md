# `recover` joins a fleet's ledger to another store's folder, if the fleet once imported that folder

**Found by** the independent test of the later fixes to the store and to updates.

**Kind:** lost data. **It takes** an operator's slip.

The promise: a wrong ledger or store "is refused with its remedy, losing nothing".

Steps: a new store in a folder, with a PostgreSQL ledger, imports a depot's folder. The depot goes on, and gives a small item a receipt. `recover` is run with the fleet's ledger and the depot's folder.

Expected: "the ledger has another store's receipts". Got: exit 0. The depot's folder is labelled anew, and the fleet's own store is refused as a copy. With the depot's settings, `create`, `recover` and `read` all refuse.
So no command tried gives its small item, though its SQLite file is still there. In the control the depot has a new folder. **A regression** of 168f7272: a895c637 refuses.

Cause: `is_folder_of_first_receipt` (crates/homing-store/src/tools/create.rs) assumes that "no other store has its keys". An import keeps keys and times, so its source has them.

Fix: the folder must also hold the ledger that its label names, and the database must know each of that ledger's receipts, by its time or by its barred key. That costs one reading of the folder's ledger.

That left a folder that has given no receipt since its import, which holds just what a backup would. So an import of another store now records that store's ID first, as one barred key, and `recover` refuses it.
The last release imported under fresh keys, so its imports need no such record.

The cases are `recover-takes-an-imported-folder` and `recover-takes-an-idle-imported-folder`.
