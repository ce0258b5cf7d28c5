# While PostgreSQL's data disk is full, no photo gets a receipt, but backends call their store ready and `check` passes

**Found by** the independent test of the operator's tools.

**Kind:** a missed page. **It takes** an ordinary fault.

Promise: `homing_photo_store_ready` is "1 if this backend can give receipts", and `HomingNoPhotoStore` pages when it has been 0 everywhere for a minute.

Steps: fill the disk of PostgreSQL's tables, whose log is elsewhere. Send a photo.

Expected: the gauge falls. Got: the photo is refused at each try, and each leaves an orphan. The gauge is 1 in all of 30 readings, and `check` exits with 0. The log shows one brief dip. By the rules, only tickets would follow.

It showed in 3 of 3 runs. The control, which the case describes, was quiet in each of at least 2.

Cause: a look only reads the ledger (crates/homing-store/src/store.rs:99), and a trial writes only to the store.

**Fix.** A claim that fails for a full disk is the backend's trouble until a claim adds a row to that part, or none has failed so for 90 s. `homing check` still passes, since it adds no row.

**Test.** The case `full-ledger-leaves-the-store-ready`.
