# The client acknowledged a stream on a session that the application never got

Status: fixed

The independent test of the transport found it. A server pushed a message and closed, and the client freed the session before `session()` had returned it.

The client keeps a session that it has never returned, if the server has opened a stream on it or closed it with an error. `session()` and
`session_after` return these first, once each. With four waiting, it takes no further session until the application asks, which bounds memory.

`a_session_that_ended_before_the_application_had_it_is_returned_once` in `crates/homing/tests/library/endings.rs` shows it.
The cost is that `session()` may return a session that has ended, as it always could a moment later.
