# A backend that was added during a cut hid the one beyond it

Status: fixed

The independent test of the balancers' counts found it, in four runs of four. One balancer restarts during a cut, and a backend is then added. `offline`, `revoked` and `backends` were false. So they were when an unlisted balancer drained just before the cut and restarted beyond it.

**Cause.** A balancer keeps the votes of the counted nodes that it has never heard, and any node that came later cancelled one.

**Fix.** Growth cancels none while a balancer is missed, since that one may be serving them (`homing-fleet/src/balancer/footing/absent.rs`). A worker that the balancer's own last count lists still cancels its own vote.

**Test.** `new_backends_stand_in_for_none_beyond_a_cut`, `a_backend_that_returns_is_counted_once_though_a_balancer_is_lost`, and the case `new-backend-hides-a-zone`.

**Cost.** Suppose that a balancer and a backend are lost in silence, another balancer restarts, and the backend returns. Unless the restarted balancer's disk lists that backend, it counts twice, and answers stay `unknown` until the lost balancer returns or `homing forget-absent` is run.

**Still open.** An unlisted balancer that drained is taken to be gone after 12 s, though it may have started again beyond a cut. The case `drained-balancer-returns-beyond-a-cut` shows it.
The larger side sees just what it sees when a balancer is removed and a backend's machine then fails, which must end in true answers. No fix has been tried. Listing every balancer avoids it.

**Since then.** Dispatch no longer reads the balancers' count. Its roll is the backends that hold [a lease](../leases.md) in the ledger.
