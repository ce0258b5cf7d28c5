# A planned stop drops arrivals and departures while NATS is away

Status: open

**Found by** the reading of the recorder's J2, which excused it.

An event is promised to stay with its source until its next owner has acknowledged it, and only a death may lose one. A backend that is stopped while NATS is down exits at `backend.drain`, and logs how many it dropped.

**Cause.** `Backend::drain` in `homing-cli` waits for events only until `backend.drain`, although an upload may hold it until `backend.drain_limit`. Arrivals and departures are kept only in memory.

**Not tried.** Waiting until `backend.drain_limit` would narrow it. Only leaving them in the ledger would close it.

**Test.** The case `drain-drops-a-departure-while-nats-is-away`, an expected failure whose control passes.
