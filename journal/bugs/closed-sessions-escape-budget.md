# Closed sessions held 312 MiB for a hung service, on a budget of 32

Status: fixed

The independent test of [the gateways' accounting](headers-escape-memory-budget.md) found it. An upload that had arrived whole outlived its session. Eviction stopped
counting what the gateway held for it, and nothing told the gateway to let go.

A gateway's bytes count as remains after an eviction. When the worker discards a session's remains, both gateways drop its connections to the service. A closed session has no
more events, so each such connection asks five times a second. `a_closed_sessions_upload_is_given_up_when_memory_runs_out` in `crates/homing-gateway/tests/gateways/memory.rs` shows it.
