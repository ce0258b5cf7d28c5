# Small requests to a slow service had sessions closed for memory

Status: fixed

The independent test of the clients found it. 24 clients made 100 requests each on a worker of 32 MiB, and about five lost their sessions. Release 0.2.0 counted none of this, and answered all.

**Cause.** Waiting began within an eighth of full, and a waiting request counted 9 KiB. An evicted session's waiting requests then all started.

**Fix.** A small request waits unread, where it counts 3 KiB, and waiting begins within a quarter of full. A closed session's requests wait as others do.
A request takes its whole place as it stops waiting. When it did so only at its end, hundreds could begin together, and then kept the worker full by waiting.
The cost is that one large client has about 640 requests at the service for each 32 MiB, where it had 1,200.

**Test.** `a_burst_of_requests_to_a_slow_service_waits_and_all_are_answered` in `crates/homing-gateway/tests/gateways/memory.rs`.
