# Behind a load balancer that rewrites addresses, a backend refuses at four fifths of its limit, stays `ready`, and keeps getting new sessions

**Found by** the independent test of the core.

**Kind:** refusals. **It takes** such a load balancer and a backend near `backend.max_sessions`.

**Promise.** Any plain UDP load balancer can front the fleet, and docs/deployment.md names only logs and direct return as the cost. A worker at its limit is `full`, and others get the sessions (docs/fleet.md).

**Steps.** One backend has room for 20 sessions and another for a million. 80 stock clients come from one IP.

**Got.** 21 to 34 got CONNECTION_REFUSED. The small backend held 16 and said `ready`. From 80 IPs, none is refused.

**How often.** Every run. The control is quiet.

**Cause.** `is_spent` refuses one origin at four fifths (crates/homing-quic/src/listener/admission.rs:92), but `serving_state` says `Full` only at the limit (crates/homing-fleet/src/worker/control.rs:277). Being under its share, the worker is then favoured.

**Fix.** A worker says that it refuses some address by the same rule that refuses, applied to the origin with the most sessions, and balancers then [prefer the other ready ones](one-address-sends-the-others-to-a-cordoned-backend.md). Saying it at four fifths whatever the origins would have taken a fifth of every fleet's room.

**Tests.** The case of this name.

**Cost.** One more lookup for a first packet from an address that has a session.
