# An old `delete` that runs through `migrate --finish` leaves erased bodies in the events

Status: fixed

**Found by** a model's test of upgrades and the operator's tools.

**Promise.** After `--finish` the ledger refuses the last release's commands, and `delete` erases the bodies that a split left in the old part.

**How it showed.** On a split ledger, `--finish` ran while cf46680e's `delete` was at work. Both exited with 0, and `homing.photos` still gave an erased item's body.

**Cause.** cf46680e reads the format only when it connects, and the fence guards only `leases`, which a command never writes. The finish moves the remnants to a table in which the old command does not look. By the code, a repeat with the new `delete` clears them.

**Fix.** The fence also guards `witnesses`, which every lasting commit writes. This release's sessions set `homing.format`, and after the finish a trigger fails those that do not. Every part is shut before any remnant moves, so an old command that misses one then fails to erase its receipt.
A trigger on `photos` was set aside, since making it would wait for a vacuum of the largest table.

**Test.** `old-delete-runs-on-through-the-finish`.
