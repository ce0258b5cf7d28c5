# A NATS server that sent pings and never read filled a backend's memory

Status: fixed

The independent test of the NATS client found it with a mock server. 120 MB of pings left about 115 MB of answers waiting.

**Cause.** Publishing waits for room, but each `PING` added a `PONG` whatever waited already.

**Fix.** At most one `PONG` waits. A server takes any `PONG` as the answer to all its pings.

**Test.** `a_server_that_pings_and_never_reads_costs_no_memory_and_is_answered_when_it_does`.
