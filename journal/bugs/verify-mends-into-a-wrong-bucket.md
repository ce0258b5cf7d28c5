# `verify` moves a sound photo's receipt to a key in a wrong bucket

**Found by** the last independent record, at 182126c6. In a run under faults, `verify` named two photos as `mended`, and then named their new keys as `missing`.

**Kind:** a receipt that names a key which the store lacks, until the next `verify`. No bytes were lost. **It takes** a rare fault: the bucket's address is turned to another bucket while `homing photos verify` runs, just after it has read a spare copy. Writes whose answers were lost leave such copies.

The promises: F3, a wrong or empty bucket is refused and nothing is lost, and E2, an event has a true key.

**Steps and result.** A sound photo has a spare copy. `verify` reads the copy, and the endpoint then leads to an empty bucket. `verify` finds the photo absent there, writes the bytes there under a new key, gives the receipt that key, and prints `mended`.
Its closing look then fails, so it exits with 2, and does not say that it changed a receipt wrongly. The ledger names a key that the store lacks, and the wrong bucket has a copy of the photo.
That was so in 4 runs of 4. In 2 controls, whose address was turned before the command, the receipt kept its key. A second `verify`, in the right bucket, mends the photo under a third key.
In the recorded run, where the photos had truly been missing, the stream got an event with each false key. The case was not tried on a895c637.

**Cause.** `Inner::mend` in `crates/homing-store/src/tools/verify.rs` called `put_as` and then `reconcile::replace`, with no proof after the write that it reached the store. A backend makes that proof before a receipt.
By the code, `replace` then deletes the old key, so if the address has turned back by then, the sound original goes and only the spare is left. `import` calls the same `mend`, and was not tried.

**Fix.** Between the write and `replace`, `mend` compares the store with its ledger again, as `import` does at its start. That serves `verify` and `import` alike.

**What is left.** By the code, an address that is turned away for the write and back for the comparison still passes, as one that alternates does for a backend.

**Test.** The case of this name, which fails without the fix.

**Cost.** A few more reads for each photo that is mended.
