# On a full folder, `recover` needs `delete`, and `delete` needs `recover`

**Found by** the independent test of the operator's tools.

**How it showed.** Phones had filled a folder, and its ledger in PostgreSQL then went back, as in a restore or a lossy failover. `recover` exited with 2, "No space left on device".
`delete` exited with 2, and said to run `recover` again. No command could free a byte, so receipts stayed off until the disk was grown or files were removed by hand. It takes two faults, and loses nothing.

**It breaks** "`homing photos delete` works on a full folder", and M13.

**Cause.** `recover` must write a new label, and `delete` refuses a closed ledger. Only a folder with its own ledger has a ballast, and only `delete` frees it.
For a like reason, `import --final` and the move into PostgreSQL both fail on a full folder, at their trial write, and name no remedy.

**Fix.** Every folder on a nearly full disk has a ballast. `recover`, `create` and `import --final` free it while they run.

**Cost.** Up to 16 MiB of such a disk.

**Test.** The case of this name.
