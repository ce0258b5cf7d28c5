# After the ledger's clock is set back, readers ignore an app's latest values

Status: open

**Found by** a model's test of the clients and gateways.

**Promise.** A reader that follows the manual's two rules has what the app set last.

**How it showed.** A machine with a folder's own ledger was an hour fast, and was put right. An app then restarted, and set a new value. Its `Homing-Session-Ms` was an hour lower, so a reader kept the old value, and dropped all of that session's.

**Cause.** Runs are ordered by the ledger's wall clock (homing-dispatch's `latest.rs`). By the code, a failover to a server whose clock is behind does the same.

**What to try.** No fix has been made. Order runs by a time that never goes back, which is the ledger's clock plus a lead that grows by each step back.
A lead in each backend's memory would be worse than none, since a restarted backend would lack it. So the ledger must keep it. The leases' own times show a step with no further write, if a renewal looks before it replaces its row.
Packs' `session_ms` and the choice of a driver's newest session have the same mistake, by the code.

**Test.** `corrected-clock-freezes-a-latest-value`, an expected failure.
