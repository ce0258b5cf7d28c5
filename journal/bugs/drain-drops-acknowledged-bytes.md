# A planned stop cancelled handlers that were still reading acknowledged bytes

Status: fixed

The independent tests of the transport and of the gateways both found it. A client closed its session once its upload was acknowledged. The
backend then stopped with its grace unused, and a slow service got 630 kB of 1 MB.

Both drains counted a worker as empty when no session was open. They count every session that the application holds, closed or not.
`a_drain_waits_for_a_handler_that_reads_a_closed_session` in `crates/homing/tests/library/endings.rs` shows it.

The cost is that a handler which keeps a closed session makes a drain take its whole grace.
