# A failover needed twice the connections that the manual asks for

Status: fixed

**Found by** a model's test of a depot under load.

**Promise.** `max_connections` needs one for each backend and 50 more, and backends find a new primary within about 5 s.

**How it showed.** 200 backends with 225 connections were back 7.2 s after the new primary had its standby. 901 logins were refused.

**Cause.** A backend reads `fsync` on each standby over a connection of its own. It kept that one until its session on the promoted standby was open, so the fleet had to pass through the spare connections in turns.

**Fix.** A backend closes those connections before it looks for the primary, and keeps their last answers. [The figures](../lanes-to-the-ledger.md#logins) are with the other changes to logins.

**Cost.** Each new session also logs in to the standbys again. Their `fsync` goes unread while a backend has no session, and for a moment afterwards.

**Test.** `ledger-failover-needs-one-connection`. `bench/ledger/failover.py` counts connections, logins and commits.
