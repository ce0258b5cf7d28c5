# A deletion by age erased today's photos if its machine's clock was ahead

Status: fixed

**Found by** a model's test of the operator's tools, on cf46680e.

It breaks P10. `homing photos delete --before 90d` ran with a clock that was a year ahead. It erased three photos that were seconds old, and exited with 0. With such a clock, `--since 2h` selected nothing.

**Cause.** The age became a time while the arguments were parsed, by that machine's clock. It was then compared with the ledger's dates.

**Fix.** An age stays an age until the ledger has answered, and is counted back from the slowest of the command's clock and every part's.
That is not enough for a folder's own ledger, which has the command's clock, so `delete` also checks the age against the receipts. [The design](../ages-and-wrong-clocks.md) has that rule and the options.

**Cost.** After a store has been idle for long, a deletion by age is late by that time, and exits with 1 while it spares an item. It takes about ten more reads of each part.

**What failed.** The first fix asked the ledger before the deletion had freed the ballast and looked at the store. So it failed on a full folder, and gave the wrong remedy for a lost ledger. A model's test of that fix found both.

**Test.** The case of this name, `delete-by-age-trusts-an-own-ledgers-clock`, and the cases of `deletion_by_age_needs_the_ledger.py`.
