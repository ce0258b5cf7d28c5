# A migrated photo that one import missed is set aside by the next, though the folder has it whole again

**Found by** the independent test of the later fixes to the store and to updates.

**Kind:** lost receipt's photo (its bytes stay in `v1/conflicts/`). **It takes** a move with a file that is missing for a while.

The promise: `import` says "mend the causes above, and run this again". The steps for moving lose nothing.

Steps: a photo of c18dcb62 has no digest yet. A move's import names it as missing. The operator puts it back, and imports again.

Expected: the bucket serves it. Got: "1 in conflict", and `read` finds nothing. In the control it is put back first. **A regression** of 168f7272: a895c637 imports it.

Cause: `Taking::prepare` (crates/homing-store/src/tools/take.rs) now records the receipt, with its plain key and no digest. The next import's `Bearer::Other` cannot vouch for such a row, so its verdict is `Unknown`.

Fix: a source whose receipt has the row's key and time is a `Bearer::Backup`.

The case is `second-import-sets-a-migrated-photo-aside`. The fix costs one comparison.
