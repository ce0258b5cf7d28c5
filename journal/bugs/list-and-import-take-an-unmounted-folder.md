# `list`, `read` and `import` take the empty store beneath an unmounted volume

Status: fixed

**Found by** a model's test of backups and the store's commands.

**Promise.** A folder's own ledger must be the one that `ledger.id` names, and a wrong store is refused.

**How it showed.** A volume was mounted over the store that `init` had made, used, and unmounted. `verify` refused the folder. But `list` printed nothing and exited with 0, `read` denied a stored photo, and `import` filled the wrong folder.

**Cause.** These commands call `compare(None)`, which skips `ledger.id` (homing-store's `tools/list.rs` and `tools/import.rs`). By the code so do `import --final`, and `recover`, which then rewrites that file.

**Fix.** `list`, `read` and `import` go by `ledger.id` too, unless the command line sets `courier.photos`. `recover` refuses another ledger's store that is in its own place and has no receipt. A later test of the fix found that `init`'s store may itself be a copy, so it also refuses a copy that has no receipt, photo or revocation. It still takes any other backup on a new machine, where `init` has written another ID.

**Test.** `list-and-import-take-an-unmounted-folder`, `recover-takes-an-unmounted-folder` and `recover-takes-a-copied-empty-store`.
