# A second `import --final` gives receipts to the writes that the first one left

Status: open

**Found by** a model's test of backups and the store's commands.

**Promise.** `import` is safe to repeat.

**How it showed.** A backend died between a photo's write and its commit, and the app gave that photo up. The first `import --final` left the write, and the second imported it. The driver's next photo of that delivery was refused for good.

**Cause.** A finished move relabels the folder with the new ledger's ID. `Source::open` in homing-store's `tools/source.rs` then takes it for this store's own backup with no ledger, so every write that has no row passes for a lost receipt.

**What to try.** No fix has been made. Mark a moved folder as moved, and let an import of it only mend. By the code, a `create` that is killed and run again rebuilds receipts too, so the ledger should record why it is closed.

**Test.** `repeated-final-import-gives-an-orphan-a-receipt`, an expected failure.
