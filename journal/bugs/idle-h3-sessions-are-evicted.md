# A worker closed idle HTTP/3 sessions past about 11,000

Status: fixed

The independent test of the clients found it. It came with [the gateways' accounting](headers-escape-memory-budget.md), which charged 4 KiB for each HTTP/3 session. So 12,000 idle ones overfilled a budget of 32 MiB.

A session's fixed cost is left to `max_sessions`, as the courier's is, and the manual gives it. `an_idle_http3_session_counts_for_nothing` in `crates/homing-gateway/tests/gateways/memory.rs` shows it.
