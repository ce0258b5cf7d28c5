# A NATS server with `handshake_first` cannot be reached

**Found by** the independent test of the connectors.

**Kind:** other. **It takes** a setting of NATS.

**Promise.** None names it. The manual offers `tls://` URLs with no exception.

**Steps and result.** `homing check` says "the server hung up", which names no remedy, and backends never connect. `handshake_first: auto` works.

**How often.** 3 of 3 on NATS 2.15.1. The control, 0 of 2.

**Cause.** The client always waits for `INFO` before TLS (crates/homing-dispatch/src/nats/login.rs:103).

**Limits and variations.** The case needs NATS 2.10.4 or later first in `PATH`, and breaks on 2.9.10.

**Fix.** Where TLS is demanded and a server says nothing for 0.3 s, the client opens a second connection that starts with TLS. The first stays, since the server may only be slow.

**Cost.** Each dial of such a server takes 0.3 s longer, and a slow server logs one failed connection.

**Test.** `faults/run tls-first-nats-is-unreachable`.
