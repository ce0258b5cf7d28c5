# A photo that one import missed and the next mended outlives its deletion, and displaces its successor

**Found by** the independent test of the later fixes to the store and to updates.

**Kind:** wrong answer. **It takes** a move with a file that is missing for a while.

The promise, in docs/photo-store.md: "What either store has erased stays erased", and "A move keeps receipts".

Steps: the first import names a photo as missing. The operator puts it back and runs it again, as it says. In the folder, the photo is then forgotten, and another gets the delivery's receipt. The last import follows, with `--final` or without.

Expected: the bucket serves the new photo. Got: it serves the erased one, and sets the receipt's photo aside as a conflict. In the control nothing is missing. a895c637 has it too.

Cause: since 168f7272 the first import records the receipt with no bytes, so the second *mends* it, under a fresh key. `fate` and `gives_way` (tools/import.rs, tools/take.rs) look for the source's bar by that key, which the source never had.

**Fix.** An import mends its source's photo under the key that it would have imported it under.

**Test.** The case of this name.
