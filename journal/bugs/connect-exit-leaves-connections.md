# Stopping `homing connect` left the service's connections open for three minutes

Status: fixed

The independent test of the gateways found it. The process dropped its runtime, so no reset or close was sent.

`connect_until` gives connections a second to end, resets the rest, and waits up to two more for the client's shutdown. That is its cost.
`a_writer_that_is_held_back_is_heard_to_end_through_connect` in `crates/homing-gateway/tests/gateways/endings.rs` shows it.
