# If the store's clock was slow, a repeated deletion erased a later photo

**Found by** the independent test of the fix for restores.

It breaks P10. The bucket's clock was two minutes slow. A photo got its receipt after a deletion, the ledger was restored, and the deletion was repeated with `--before`. The photo was gone, and `recover` exited with 0. a895c637 has it too.

Cause: a rebuilt receipt took the earlier of its key's time and its file's.

**Fix.** A file's time counts only within the key's sixteenth of a second. It costs nothing.

**Test.** The case of this name.
