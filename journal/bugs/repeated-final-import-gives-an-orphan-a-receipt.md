# A second `import --final` gives receipts to the writes that the first one left

Status: fixed

**Found by** a model's test of backups and the store's commands.

**Promise.** `import` is safe to repeat.

**How it showed.** A backend died between a photo's write and its commit, and the app gave that photo up. The first `import --final` left the write, and the second imported it. The driver's next photo of that delivery was refused for good.

**Cause.** A finished move relabels the folder with the new ledger's ID. `Source::open` in homing-store's `tools/source.rs` then takes it for this store's own backup with no ledger, so every write that has no row passes for a lost receipt.

**Fix.** A moved folder is known by its sealed ledger and by its label, whose name has no generation. That holds for folders that cf46680e moved too. `Source::open` then goes by the label that the folder's own ledger recorded, so a repeat is the same import as the first. [A `create` that is run again](killed-create-gives-an-orphan-a-receipt.md) had the same mistake.

**Test.** `repeated-final-import-gives-an-orphan-a-receipt`.
