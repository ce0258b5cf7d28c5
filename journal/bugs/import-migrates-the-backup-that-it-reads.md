# `import` migrates the backup that it reads

Status: fixed

**Found by** a model's test of upgrades and the operator's tools.

**Promise.** `import` changes none of its sources.

**How it showed.** A folder's backup from cf46680e was imported after the upgrade. Its ledger then had this release's tables, so it failed a recorded checksum. No data was lost.

**Cause.** `Source::open` in homing-store opens the source as an ordinary ledger, and any SQLite ledger that can be written is migrated in place.

**Fix.** A source's ledger gets the tables that it lacks in memory, as a read-only one did, and any log that it has is left as it is. It is still opened with locks, since backends may be using it.

**Test.** `import-migrates-the-backup-that-it-reads`.
