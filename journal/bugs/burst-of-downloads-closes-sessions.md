# A burst of downloads through a gateway had sessions closed for memory

Status: fixed

The independent test of the gateways' accounting found it. Twenty clients each asked a worker of 32 MiB for 100 large files, and most lost their sessions.

**Cause.** All the requests started before the worker was nearly full, and each then grew to 400 KiB. Nothing held a response back, though unlike credit that can be done at any time.

**Fix.** A request sets aside the 24 KiB that its response needs to flow, and grows past that only while the worker is under three quarters full. Above that, a gateway's streams take little from
their writers, and the service is read in pieces of 8 KiB. The ledger follows each step of a gateway's tasks, since hundreds run before any session sends.
Reserving 400 KiB for each request was rejected, because it would allow only a hundred idle ones. So was pausing responses outright, since those that wait free nothing.

The first version lost a wake-up. Room that appeared as the pressure ended let a second caller clear a waiting writer's mark, which only an event now does.

**Cost.** Near the limit, a session's responses share 128 KiB for each round trip, with at least 8 KiB each. Every response begins with three smaller reads.

**Tests.** `a_burst_of_requests_to_a_slow_service_waits_and_all_are_answered` in `crates/homing-gateway/tests/gateways/memory.rs`, and `faults/run burst-of-downloads-closes-sessions`.
