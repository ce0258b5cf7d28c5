# While the first nameserver is silent, a backend cannot connect to its ledger

Status: open

**Found by** a model's test of the ledger, the bucket and NATS.

**Promise.** Backends find their ledger again with no restart.

**How it showed.** The first of two nameservers fell silent, so each lookup took 5 s. PostgreSQL then restarted. `psql` connected in 5 s, but no receipt came in 40 s. On cf46680e the bucket and a named service failed in the same way.

**Cause.** The limit on opening a connection covers the lookup, and is no longer than the resolver's wait for one server (homing-ledger's `database/postgres/`). Every try starts a new lookup, and drops its late answer.

**What to try.** No fix has been made. Give all connectors one resolver that lets a lookup finish, and serves the last addresses meanwhile.

**Test.** `dead-nameserver-stops-all-receipts`, an expected failure. Its resolver waits 10 s, so that no stall can let a lookup in.
