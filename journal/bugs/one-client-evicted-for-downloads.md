# One client that fetched 100 files at once lost its session

Status: fixed

The independent test of [the gateways' accounting](headers-escape-memory-budget.md) found it. Each response counted three times its largest piece until it was acknowledged,
and a stream's send buffer could take nearly twice its window, by doubling from an odd size.

A response counts one buffer while it is read from the service, and a second while a piece waits. Send buffers grow to powers of two. A full session then counts about 41 MiB,
which fits with [the gateways' room](uploads-evicted-while-service-pauses.md). `a_full_session_of_downloads_outlasts_a_pause_of_the_client` in `crates/homing-gateway/tests/gateways/memory.rs` shows it.
Making requests wait by their client's total alone failed: a session's last requests waited for its first, which the client had yet to read.

Several clients that began hundreds of large downloads in the same moment [still lost sessions](burst-of-downloads-closes-sessions.md), which has its own fix.
