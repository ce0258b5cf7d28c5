# If a ledger's host name has several addresses and the first falls silent, backends never try the others

**Found by** the independent test of the ledger.

**Kind:** broken promise. **It takes** an ordinary fault.

The promise, in docs/ledger.md: "Backends try all the hosts at once, and find a new primary within about 5 s." That page's example gives each machine its own name, so one name for both can be read as unsupported. But nothing says so or refuses it, and it passes a rehearsal in which the primary is killed.

Steps: `courier.ledger` names `db.test`, which resolves to the primary and its synchronous standby, as a headless service does. The primary's machine is lost in silence. The standby is promoted, and gets a standby of its own.

Expected: receipts within about 5 s. Got: none in 45 s. By the code, that lasts while the resolver gives the silent address first.

It showed in 4 of 4 runs. In the control only the process dies, and receipts came at once in all 4.

Cause: `find_primary` (crates/homing-ledger/src/database/postgres/mod.rs:69) makes one attempt for each name, and gives it 4.5 s. `tokio-postgres` tries a name's addresses in turn, and url.rs sets no `connect_timeout`. So each attempt spends all its time on the first address.

A host with an IPv6 address that is filtered, and an IPv4 one that works, should fail in the same way. It was not run.

**Fix.** Each of a name's addresses is tried at once, and the name is kept for TLS. A standby's `fsync` is still read only if the URL lists it by a name of its own.

**Test.** The case `silent-address-hides-the-new-primary`.
