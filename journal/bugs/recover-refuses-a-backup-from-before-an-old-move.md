# `recover` refused a backup from before the last release's move

**Found by** the independent test of the fixes to moves and restores.

**How it showed.** It called the fleet's database another's.

**Cause.** That release gave the new ledger an ID that names no predecessor.

**Fix.** A folder that holds the key of the ledger's first receipt is accepted too.

**Test.** The case `recover-refuses-a-backup-from-before-an-old-move`.
