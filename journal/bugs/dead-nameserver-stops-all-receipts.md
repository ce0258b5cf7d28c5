# While the first nameserver was silent, a backend could not connect to its ledger

Status: fixed

**Found by** a model's test of the ledger, the bucket and NATS.

**Promise.** Backends find their ledger again with no restart.

**How it showed.** The first of two nameservers fell silent, so each lookup took 5 s. PostgreSQL then restarted. `psql` connected in 5 s, but no receipt came in 40 s. On cf46680e the bucket and a named service failed in the same way.

**Cause.** The limit on opening a connection covered the lookup, and was no longer than the resolver's wait for one server. Every try started a new lookup, and dropped its late answer.

**Fix.** The ledger, its standbys, the bucket, NATS, the login service and named services share [one resolver](../one-resolver.md). A lookup outlives its askers, and the last answer serves once it has taken a second.

**Cost.** While the resolver is slow or fails, a connection can go to an address that DNS has since dropped. A name's first lookup still has to be waited for, so a command such as `homing photos list` can fail where a backend would try again.

**Test.** `dead-nameserver-stops-all-receipts`, and the test of homing-host's `names.rs`.
