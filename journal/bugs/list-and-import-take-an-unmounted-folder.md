# `list`, `read` and `import` take the empty store beneath an unmounted volume

Status: open

**Found by** a model's test of backups and the store's commands.

**Promise.** A folder's own ledger must be the one that `ledger.id` names, and a wrong store is refused.

**How it showed.** A volume was mounted over the store that `init` had made, used, and unmounted. `verify` refused the folder. But `list` printed nothing and exited with 0, `read` denied a stored photo, and `import` filled the wrong folder.

**Cause.** These commands call `compare(None)`, which skips `ledger.id` (homing-store's `tools/list.rs` and `tools/import.rs`). By the code so do `import --final`, and `recover`, which then rewrites that file.

**What to try.** No fix has been made. Pass the stated ledger in all of them, except in `create` and when the command line names another store.

**Test.** `list-and-import-take-an-unmounted-folder`, an expected failure.
