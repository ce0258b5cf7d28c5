# A backend that dies in its first second with no lease is never `gone`

**Found by** the independent record of the fleet.

**Kind:** the events say for good that dead sessions are online. **It takes** a crash loop during an outage of the ledger. Two records of random faults met it, with 58 and 12 sessions.

The promise, in docs/events.md: when a backend dies, the departures that it held are lost, "and `homing.gone` follows". The known exception needs all that heard it to stop, and here none does.

Steps: stop the ledger, beside a running backend. Start a second, and kill it once it has announced an arrival. Start the ledger.

Expected: `gone` for it. Got: none in 30 s, for 4 backends of 4, in 3 runs of 3. In the control each lives 3 s longer, and all are announced.

Cause: `Leaseless::hear` lists a backend only on a heartbeat with `caught_up`. A new backend catches up within milliseconds of its first heartbeats and serves at once, but says so only a second later.

**Fix.** Every backend that is heard with no lease is listed, whether or not it has said that it serves.

**Tests.** The case of this name.

**Cost.** One that dies in an outage without ever serving is announced too.
