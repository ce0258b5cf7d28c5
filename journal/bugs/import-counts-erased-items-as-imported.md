# `import` counts erased items as imported

Status: open

**Found by** a model's test of backups and the store's commands.

**Promise.** `import` says how many items it imported, and how many had been erased.

**How it showed.** Three photos of five were erased, and the folder was imported into a new store. It printed "5 imported", and `list` showed two. No data was harmed.

**Cause.** An erased row is carried over so that its delivery keeps its digest, and `Taking::commit` in homing-store's `tools/take.rs` reports every recorded row as new.

**What to try.** No fix has been made. Report `Imported::Erased` for every erased row, also in a repeat.

**Test.** `import-counts-erased-items-as-imported`, an expected failure.
