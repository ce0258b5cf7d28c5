# A session that was closed for memory lost the acknowledged bytes that were being read

Status: partly fixed

It was found by reading the manual's limits against the promises.

An eviction emptied every receive buffer. It keeps them if the application has begun to read the session. These remains count for no account and
cause no further eviction, since they can only shrink.

They are still dropped when a worker holds one and a half budgets, first those that have not been read since the last such time. A session that the
application has never read loses its bytes at once. The reader gets an error in both cases, and never a clean end. To drop nothing at all, a worker
must refuse packets that its flow control has already allowed. That was not built, because the sessions that it stalls would look dead to their phones.

`a_session_closed_for_memory_keeps_the_bytes_that_are_being_read` in `crates/homing-quic/src/tests/overload.rs` shows the fix, and
`what_evicted_sessions_keep_is_bounded_and_stalled_readers_lose_theirs_first` the part that is left. The cost is up to half a budget more memory.
`faults/run eviction-drops-acknowledged-bytes` shows the loss in a session that was never read.
