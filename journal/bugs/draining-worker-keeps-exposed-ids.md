# A draining worker that returns from a long cut keeps its IDs

**Found by** a reading of the code.

**How it showed.** After a cut of 13 s, a draining worker went on with IDs whose reset tokens the balancers may have sent to anyone who replayed them.

**Cause.** Only a serving worker took a new incarnation on its return.

**Fix.** A draining one does too.

**Tests.** `a_draining_worker_replaces_its_ids_after_a_long_cut` in the fleet's `tests/fleet/members.rs`. It was not shown on real processes.

**Cost.** None.
