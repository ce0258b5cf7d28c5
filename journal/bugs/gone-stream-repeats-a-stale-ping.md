# After JetStream was switched off, one old ping was published every few seconds

Status: fixed

The independent test of dispatch's fixes found it, after [the fix for a refused listing](brief-refusal-unguards-a-stream.md). Subscribers saw the same ping 12 times in 80 s.

**Cause.** Without a listing, a lost stream's oldest event tests whether it is back. Nothing ended or slowed those tests.

**Fix.** There is no test while a lone server without JetStream says that nobody listens. Elsewhere the pause between tests doubles, until the stream answers or the backend stops.

**Tests.** `faults/run gone-stream-repeats-a-stale-ping`, and `a_stream_that_stays_lost_is_tested_ever_less_often_until_the_backend_stops`.

**Cost.** A cluster whose JetStream is switched off still repeats that ping, nine times in the first hour. A stream that returns with no listing and no new event can wait for about as long as it was away.

**Rejected.** Forgetting the stream would lose its events if JetStream was off by mistake.
