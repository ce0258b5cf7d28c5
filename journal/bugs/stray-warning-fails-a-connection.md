# `photos create` failed now and then on a sound PostgreSQL

Status: fixed

**Found by** a model's test of the store's commands, in 1 of 236 runs.

**How it showed.** The command exited with 2, since the server had "warned: PID 1067 is not a PostgreSQL backend process".

**Cause.** A new connection ends its process's earlier sessions, and the server warns of one that has just gone. The session kept that warning, and its first commit took it for a cancelled wait for the standby.

**Fix.** `open` in homing-ledger's `postgres/mod.rs` forgets the warning, which comes before any commit. It cost nothing.

**Test.** `stray-warning-fails-a-connection`, which makes the server give that warning every time.
