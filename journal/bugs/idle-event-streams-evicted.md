# Idle event streams were closed while memory was free

Status: fixed

The independent test of [the gateways' accounting](headers-escape-memory-budget.md) found it. One large piece made a response count 224 KiB for as long as it lived.

An idle response counts for the one buffer that hyper keeps. `an_idle_response_counts_for_one_buffer` in `crates/homing-gateway/tests/gateways/memory.rs` shows it.
