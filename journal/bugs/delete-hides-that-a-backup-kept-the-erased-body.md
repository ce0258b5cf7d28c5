# `delete` never warns that a reader has kept an erased body in the ledger's log

Status: fixed

**Found by** a model's test of backups and the store's commands.

**Promise.** A folder's own ledger overwrites erased bodies, and `delete` warns if a long reader keeps them in its log.

**How it showed.** A small item was erased while a read transaction was open, as it is during `VACUUM INTO`. `delete` exited with 0 and printed no warning, and the body was still in `v2/ledger.sqlite-wal`.

**Cause.** The failed checkpoint is only logged, in homing-ledger's `database/sqlite.rs`, and the commands' logger passes only the target `homing_store::tools`. By the code it drops other warnings of the store too, such as "cannot link a photo".

**Fix.** A wipe that cannot empty the log fails. `delete` tries for about 10 s, and then fails with the count and the remedy, since a nightly job reads no warnings.

**Test.** `delete-hides-that-a-backup-kept-the-erased-body`.
