# A backend that is lost behind a pooler can keep a row of the ledger locked

Status: open

**Found by** a model's test of the ledger, the bucket and NATS.

**Promise.** A pooler in session mode works, and another backend publishes a dead one's events.

**How it showed.** PgBouncer reached PostgreSQL by a Unix socket. A backend's machine was lost as it read 600 items' events. Its successor published none in 50 s, and every update for an absent driver was `unknown`.

**Cause.** The relay numbers and reads events in one transaction (homing-dispatch's `events/photos/relay.rs`), so its row stays locked while up to 4 MB is sent. Only `tcp_user_timeout` ends that, and a Unix socket has none. So it lasts until PgBouncer's own TCP gives up.

**What to try.** No fix has been made. Commit before any long read, and give every lock a `lock_timeout`. By the code, reading mailboxes has the same fault.

**Test.** `lost-backend-behind-a-pooler-locks-the-ledger`, an expected failure.
