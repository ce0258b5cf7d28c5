# A connection that waited in `homing connect` was reset with the draining session

Status: fixed

The independent test of the clients and connectors found it. It waited for a stream on one session, though the next was ready.

It takes a stream from whichever session has one first. `a_connection_that_waits_for_a_stream_takes_one_of_the_next_session` in `crates/homing-gateway/tests/gateways/tcp.rs` shows it.
