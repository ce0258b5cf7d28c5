# `import` migrates the backup that it reads

Status: open

**Found by** a model's test of upgrades and the operator's tools.

**Promise.** `import` changes none of its sources.

**How it showed.** A folder's backup from cf46680e was imported after the upgrade. Its ledger then had this release's tables, so it failed a recorded checksum. No data was lost.

**Cause.** `Source::open` in homing-store opens the source as an ordinary ledger, and any SQLite ledger that can be written is migrated in place.

**What to try.** No fix has been made. Open the source read-only unless `--final` is given.

**Test.** `import-migrates-the-backup-that-it-reads`, an expected failure.
