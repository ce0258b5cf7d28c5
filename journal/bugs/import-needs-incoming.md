# A restore failed at `import` if the backup kept no empty directories

Status: fixed

The independent test of the store's fixes found it. An operator who went on to `create` let a delivery get a second receipt.

**Cause.** Only `create` and a backend made `v1/incoming`, and neither writes into a copy before the import.

**Fix.** `import` makes the directory.

**Test.** `a_backup_that_kept_no_empty_directories_takes_an_import`.
