# A return to a busy worker stops a standby's copies for 20 s

**Found by** the independent test of [the respite after a full fleet](standbys-fill-a-fleet-again.md), which brought it. It was shown on the virtual clock only.

**How it showed.** A phone came back from 22 s without coverage to a worker that was busy and never full. Its path died 12 s later, beside a sound warm standby. An update then took 3,031 ms, where P12 allows 380. After an outage of 15 s, it took 89 ms.

**Cause.** A busy worker tells a returning session for half a second that the fleet is full. Both ends take that for the real thing, and begin the respite.

**Open.** The phone cannot tell the two apart without a new value in the LOAD frame. The respite stays, since without it every update of an overloaded fleet waited over twice as long at p99.
`an_update_is_copied_in_time_after_a_return_to_a_busy_worker` shows it, as an expected failure. It passes without the respite.
