# A phone on a bridge can reach another pool's service

Status: open

**Found by** a model's test of pools and regions.

**Promise.** A new session goes only to the pool of the address that it dialled.

**How it showed.** Pool A's bridge listened on every address, as by default, on a machine that had pool B's too. With UDP blocked, `homing connect` to B was passed to A's service, with no error.
It happened too with a bridge that listened on B alone, beside a balancer of cf46680e, once B's only backend was killed. The pools shared a certificate and a protocol, as `homing init` leaves them.

**Cause.** A worker skips its own check of the pool for bridged packets (`is_for_another_pool` in homing-fleet's `worker/mod.rs`). A bridge never looks at the address at which a connection came.
And an old balancer takes named backends for full ones, so it offers to place any pool's session when a new one cannot.

**What to try.** No fix has been made. Have a bridged packet carry the address that was dialled, and the worker check it.

**Test.** `bridge-gives-another-pools-phone-its-own-service` and `old-balancer-gives-a-bridged-phone-another-pool`, both expected failures.
Only about half of the dials beside an old balancer show it. With four dials that case passed in 3 runs of 41, so it makes 16 at a time.
