# `import` counts erased items as imported

Status: fixed

**Found by** a model's test of backups and the store's commands.

**Promise.** `import` says how many items it imported, and how many had been erased.

**How it showed.** Three photos of five were erased, and the folder was imported into a new store. It printed "5 imported", and `list` showed two. No data was harmed.

**Cause.** An erased row is carried over so that its delivery keeps its digest, and `Taking::commit` in homing-store's `tools/take.rs` reports every recorded row as new.

**Fix.** An item that either store has erased counts as erased, once, and also in a repeat.

**Test.** `import-counts-erased-items-as-imported`, and `an_import_counts_each_erased_item_once` in homing-store.
