# On a far path, each attempt at a bridge was ended before it could open

**Found by** the [cases for the open bugs](../cases-for-the-open-bugs.md).

**How it showed.** UDP was blocked under open sessions. At a round trip of 500 ms a ping waited 40 s, and at 1 s it had not arrived after 100 s.

**Cause.** Where UDP has worked, the dialer ends an attempt after 0.9 s, so that a repeated SYN is not the first to find the end of lost coverage. TCP and TLS take two round trips, which that time left out.
It doubles with every third attempt, and those are 16 to 32 s apart.

**Fix.** No attempt is ended before four of the newest session's round trips, which cover a lookup, TCP, TLS and the upgrade. The least recent round trip counts, so a queue or a stall does not stretch it. Up to 225 ms nothing changes.

Pings now wait 7.3 s and 8.3 s, of which 5 s are the silence before any attempt.

**Not taken.** Attempts that always run to their end would be simpler, but `scenarios/tcp/lost-coverage.toml` asks that phones keep off the bridges after a gap in coverage.

**Tests.** `faults/run slow-bridge-waits-for-a-later-attempt far-bridge-outlasts-each-attempt`, and `the_first_attempt_has_time_to_open_at_any_round_trip`.

**Cost.** At a round trip of 500 ms or more, a repeated SYN may find the end of a gap in coverage. The session then uses a bridge until its next try of UDP.

**What is left.** By the code, an opening that is slow for another reason, such as a slow resolver or TLS inspector, still waits for a later attempt. So does one on a path much longer than the session's own.

**An independent reading.** On real processes behind a delaying link, an echo took 5.3 s at a round trip of 30 ms, 6.8 s at 500 ms, 8.3 s at 1 s and 13.8 s at 2 s. The unit test fails without the four round trips.
