# `recover` fails in a wrong bucket, but opens the ledger first

**Found by** the independent test of the fixes to the store's commands, which looked for [the mistake of `delete`](delete-succeeds-in-a-wrong-bucket.md) in the other commands.

**How it showed.** A ledger was restored. The bucket's address was turned to an old copy after `recover` had labelled the store, so it rebuilt no receipt, and exited with 2.
Once the address was right again, backends took the ledger, and a delivery whose receipt was lost got one for another photo. That breaks M14. It takes a restore, the turned address, and an operator who does not run the failed command again.

**Cause.** Before it opened the ledger, `recover` checked only that the store had a label. It compared the two afterwards.

**Fix.** It compares them before it opens the ledger, which otherwise stays closed, as the error says. `create` shares that code. `import` and `verify` already look again at their ends.

**Test.** The case of this name.

**An independent reading.** The new look refuses nothing that the one after the opening accepted. In twelve races of two `recover` commands, at least one succeeded, and the ledger was then open.
