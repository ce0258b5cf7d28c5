# A handler that returned lost a stream finished through `with_connection`, and the codes of resets and stops

Status: fixed

The independent test of the transport found it. The peer got a close with code 0 in place of the answer or the code.

A session without handles waited only for streams that a `SendStream` had finished. It asks the connection what the peer has yet to acknowledge.
It waits for finished streams as long as the session lives. It waits for resets and stops for four round trips and 500 ms, so that a dead network
does not hold up a shutdown. A stop's code stays readable after the close.

The opposite mistake was that the timer for a client certificate's expiry kept a session open after its handler had returned. `Session::close_after` does not.

Four tests in `crates/homing/tests/library/endings.rs` show it, among them `a_handler_of_events_that_finishes_a_stream_and_returns_loses_nothing`.
The cost is a round trip before the close of a session that is dropped with streams open.
