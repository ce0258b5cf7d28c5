# Closed sessions held 312 MiB for a hung service, on a budget of 32

Status: fixed

The independent test of [the gateways' accounting](headers-escape-memory-budget.md) found it. An upload that had arrived whole outlived its session. Eviction stopped
counting what the gateway held for it, and nothing told the gateway to let go.

A gateway's bytes count as remains after an eviction. They were first dropped when memory ran out, which [lost acknowledged bytes](eviction-drops-acknowledged-bytes.md).
The worker takes no more from their client instead. `the_remains_of_one_clients_sessions_stop_that_client_and_no_other` in `crates/homing-quic/src/tests/overload.rs` shows it.
