# `recover` refused a backup from before a move

**Found by** the independent test of the operator's tools.

**How it showed.** It called the fleet's database another's.

**Cause.** Nothing tied the new ledger to the old one.

**Fix.** The new ID names its predecessor. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `recover-refuses-a-backup-from-before-the-move`.
