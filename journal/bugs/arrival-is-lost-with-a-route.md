# No arrival follows `offline` once a route between NATS servers has broken

[The run at scale](../depot-at-scale.md) found it: 36 drivers had an `offline` and no later arrival.

**Cause.** With no stream, a backend forgot an arrival once its own server had taken it, and that server may have had no route to the dispatcher.

**Fix.** A backend notices a gap by a new connection, or by a heartbeat of another's that never came. It then announces again the arrivals that it sent from 10 s before the gap.
A late heartbeat is no gap. To announce every session would have put a burst on a NATS that had just recovered.

This file once said that no backend can notice a cut that parts only a server with no backend on it. But a cluster tells its clients of its servers' addresses, so an address that goes and returns is now a gap too.
That fails with `no_advertise`, behind one advertised address, and across leaf nodes and gateways. A backend's connection then carries the same bytes with the cut as without it, and only a stream helps.

**Cost.** About 80 bytes for each session, and some arrivals with `"again": true` after a backend's pause.

**Tests.** `faults/run arrival-is-lost-with-a-route arrival-is-lost-beyond-every-backend`. The expected failure `arrival-is-lost-beyond-an-unadvertised-server` shows the rest.

**An independent reading** of the unadvertised server. The argument shows that a backend cannot notice that cut. It does not show that only a stream helps, since backends could repeat every arrival at intervals, at a cost in traffic.
