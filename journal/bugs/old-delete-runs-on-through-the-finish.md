# An old `delete` that runs through `migrate --finish` leaves erased bodies in the events

Status: open

**Found by** a model's test of upgrades and the operator's tools.

**Promise.** After `--finish` the ledger refuses the last release's commands, and `delete` erases the bodies that a split left in the old part.

**How it showed.** On a split ledger, `--finish` ran while cf46680e's `delete` was at work. Both exited with 0, and `homing.photos` still gave an erased item's body.

**Cause.** cf46680e reads the format only when it connects, and the fence guards only `leases`, which a command never writes. The finish moves the remnants to a table in which the old command does not look. By the code, a repeat with the new `delete` clears them.

**What to try.** No fix has been made. Have the finish fail old commands too, or refuse while one is connected.

**Test.** `old-delete-runs-on-through-the-finish`, an expected failure.
