# After an outage, receipts rested on a reachable standby whose `fsync` was off

Status: fixed

**Found by** a model's test of the change that keeps a backend to one connection in a failover, which brought it. No release had it.

**How it showed.** A standby's `fsync` went off while the primary was stopped. When that returned, 92 photos got receipts before the standby, 50 ms away, had been asked again.

**Cause.** Standbys are not read while a backend looks for the primary, and their last answers were believed at once afterwards (`postgres/standbys.rs` in homing-ledger).

**Fix.** A new connection waits up to a second for a fresh answer from each, as a process's first one does. After that the last answer stands, as it does for any silent host.

**What it cost.** Each new connection waits for a login to the standbys, and for the whole second if one that it knows is silent. A standby whose login takes longer is believed on its old answer until it has answered.

**Test.** `outage-hides-a-standby-without-fsync`.
