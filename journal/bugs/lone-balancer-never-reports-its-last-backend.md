# A lone balancer never reports the loss of its last backend

**Found by** the independent test of the fleet.

**How it showed.** With one balancer and one backend, neither our client nor a stock one had a close 60 s after the backend's machine was lost.

**Cause.** A balancer that heard no backend counted silence only if it heard another balancer.

**Fix.** One that is the whole quorum and misses no other counts it too. No other balancer can be serving those sessions.

**Tests.** The case of this name, and `a_balancer_that_is_the_whole_quorum_reports_its_last_backend_and_waits_out_a_pause` in the fleet's `tests/fleet/members.rs`.

**Cost.** A lone balancer that is cut from all its backends for 12 s now resets their sessions. It cannot tell that from their loss, and P3 counts those owners as cut off. The simulator's check of P3 had to follow, since `drawn/rebinding-behind-a-download.toml` cuts a lone balancer for 18 s.

**What else was tried or is left.** Letting it send doubts as well failed `a_balancer_that_is_reconnected_does_not_doubt_the_backends_that_it_hears_last`, and P2 does not need them.
