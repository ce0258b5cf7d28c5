# A backend that was lost behind a pooler could keep a row of the ledger locked

Status: fixed

**Found by** a model's test of the ledger, the bucket and NATS.

**Promise.** A pooler in session mode works, and another backend publishes a dead one's events.

**How it showed.** PgBouncer reached PostgreSQL by a Unix socket. A backend's machine was lost as it read 600 items' events. Its successor published none in 50 s, and every update for an absent driver was `unknown`.

**Cause.** The relay numbered and read events in one transaction, so its row stayed locked while up to 4 MB was sent. Only `tcp_user_timeout` ends that, and a Unix socket has none. Reading a mailbox held its driver's lock in the same way, after retiring the updates that had been answered.

**Fix.** Both commit before their long read, as a renewal already did. It is still one round trip, and one wait for the standby.

**Cost.** One more commit that does not wait, for each page of events and each mailbox with answers. It was not measured.

**What stays.** The lost backend's read stays open until the pooler gives up, which holds back vacuum. And the server stops wherever its socket fills. If a long read fills it to within a few bytes, that could be in the short answer of the next request, which may hold a lock. We have not seen that.

**Test.** `lost-backend-behind-a-pooler-locks-the-ledger`.
