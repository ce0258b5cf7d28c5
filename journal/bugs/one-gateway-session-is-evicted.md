# A gateway's only session was closed for memory

Status: fixed

The independent test of the clients found it, and release 0.2.0 has it too. On a worker of 32 MiB, 80 connections that were full both ways were all reset. So were 13 of 44 single downloads over a round trip of 300 ms.

**Cause.** The sums left out the send buffers, which kept their largest size, and [a slow reader's buffer](returning-phones-are-evicted.md) could take two windows.

**Fix.** Near the limit, [writers are held back](burst-of-downloads-closes-sessions.md) and send buffers give up their spare capacity, in a lone session too. The relay reads little more than its stream has room for.

**Test.** `a_lone_session_that_is_full_both_ways_is_not_closed` in `crates/homing-gateway/tests/gateways/memory.rs`.
