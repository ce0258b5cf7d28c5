# An old backup brings a forgotten photo back from its spare copy

Status: open

**Found by** a model's test of backups and the store's commands.

**Promise.** What either store has erased stays erased, so an old backup brings nothing back.

**How it showed.** A crash left a spare copy of a photo, a backup took it, and `verify` cleared it. An hour later its driver was erased with `--forget`. `import` of the backup then served the photo again, and so did `recover`. The ledger had never gone back.

**Cause.** A spare's bar is deleted after 240 ages (homing-ledger's `rules/bars.rs`). `--forget` bars the photo's content for that reason, but `candidates` consults that bar only for a plain name, and `prepare` only for another store's receipts. So the spare looks like the sole write of a lost receipt.

**What to try.** No fix has been made. Record the time with the content's bar, and give no receipt to a write of those bytes whose key is older. A photo that was sent again has a later key.

**Test.** `old-backup-revives-a-forgotten-photo-from-its-spare`, an expected failure. It advances the ledger's age by a statement, in place of the hour.
