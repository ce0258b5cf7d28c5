# A phone on a bridge can reach another pool's service

Status: fixed

**Found by** a model's test of pools and regions.

**Promise.** A new session goes only to the pool of the address that it dialled.

**How it showed.** Pool A's bridge listened on every address, as by default, on a machine that had pool B's too. With UDP blocked, `homing connect` to B was passed to A's service, with no error.
It happened too with a bridge that listened on B alone, beside a balancer of cf46680e, once B's only backend was killed. The pools shared a certificate and a protocol, as `homing init` leaves them.

**Cause.** A worker skips its own check of the pool for bridged packets (`is_for_another_pool` in homing-fleet's `worker/mod.rs`). A bridge never looks at the address at which a connection came.
And an old balancer takes named backends for full ones, so it offers to place any pool's session when a new one cannot.

**Fix.** There were two missing rules.

- A bridge takes no connection that was meant for another pool. With each answer, a balancer tells it which named addresses its pool's backends all serve, and which they do not. A bridge that listens on every address closes a connection that came to one of the latter.
  It remembers them when their backends have gone, since that is when all of a pool's phones try a bridge. An address that nobody names may be behind a NAT, and is served.
- Only a balancer that knows of pools places a pool's bridged session. That message shows which ones do. A bridge prefers them, and gives the others no handshake. No balancer passes such a packet to a peer that makes no offers by pool.

**Rejected.** The tunnel header has no room for the dialled address, and an old balancer rewrites it. A trailer on the first packet would reach the worker, but that cannot tell another pool's address from a NAT's.

**Cost.** A bridge of a pool is unready while it hears only balancers of the last release. In a fleet with pools, each of its heartbeats gets a second answer, of 4 bytes for each address.
A bridge that starts when a pool has had no backend for ten minutes cannot know that address, since the balancers have forgotten it.

**Test.** `bridge-gives-another-pools-phone-its-own-service`, `old-balancer-gives-a-bridged-phone-another-pool`, and three of bridges in homing-fleet's `tests/fleet/pools.rs`. Only about half of the dials beside an old balancer showed it, so that case makes 16 at a time.
