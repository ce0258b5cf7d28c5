# An eviction did not free a session's table of streams, so it went on to close every stranger

Status: fixed

The independent test of overload found it. With no token, 70 sessions a second that each opened 100 streams kept honest phones out.
An evicted session kept its charge while it lingered, so the search never reached its mark, and it counted the same sessions again and again.

An evicted session [counts for no account](eviction-drops-acknowledged-bytes.md) and is not chosen again. A closed session also gives up its whole table as soon as its
application releases it, and an evicted one drops what lies beyond its gaps. Only sessions that were open count as evictions.

`strangers_with_many_streams_cost_a_newcomer_nothing_and_are_each_evicted_once` and `a_closed_session_holds_nothing_once_it_is_released` in
`crates/homing-quic/src/tests/memory.rs` show it. It has no known cost.
