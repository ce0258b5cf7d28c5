# `delete` says that photos are erased, having deleted in a wrong bucket

**Found by** the fourth independent record's author, by reading, after `verify` met a wrong bucket in mid-run.

**Kind:** a wrong answer, about erasure. **It takes** a rare fault: the bucket's address is turned to another bucket while the command runs. The window is the whole command, which is long for a deletion by age.

The promises: M11, `delete` erases what is selected, "with every copy", and F3, a wrong or empty bucket is refused with its remedy.

**Steps and result.** Ann has three photos. `homing photos delete --driver ann` starts on the right bucket, and the endpoint then leads to an empty one, and stays so. The command prints "3 photos erased" and exits with 0.
The ledger has them as erased, and all three are still readable in the store. That was so in 4 runs of 4. In 2 controls, whose address was turned before the command, it refused. The case does not run on a895c637 as it stands.

**Cause.** `PhotoStore::delete` in `crates/homing-store/src/tools/delete.rs` calls `look()` only at its start. S3 answers the deletion of an absent key with success, and the listing of copies is of the wrong bucket too.
`verify` looks again at its end, and fails. By the code, a folder that is unmounted meanwhile does the same, and a later `delete` or `verify` clears the bytes, but nothing tells the operator to run one.

**Fix.** `delete` looks at the store again after its deletions, and before it forgets any row. If that fails, it says to run it again.
An address that is turned away and back between the two looks still goes unseen. The rows stay erased unless they were forgotten, and their keys barred, so `verify` then clears the bytes.

**Test.** The case of this name.
