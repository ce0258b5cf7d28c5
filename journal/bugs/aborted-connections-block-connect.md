# Connections that were reset while held back kept their streams

Status: fixed

The independent test of the gateways found it. After 100 of them, `homing connect` carried nothing more.

Nothing watched a socket while its bytes waited for credit. The relay waits for the socket's error beside both directions.
`a_writer_that_is_held_back_is_heard_to_end_through_connect` in `crates/homing-gateway/tests/gateways/endings.rs` shows the reset.
