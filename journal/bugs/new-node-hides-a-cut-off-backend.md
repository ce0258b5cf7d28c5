# A backend that is added during a cut hides the one beyond it

Status: open

The independent test of the balancers' counts found it, in four runs of four. One balancer restarts during a cut, and a backend is then added. `offline`, `revoked` and `backends` were false. So they were when an unlisted balancer drained just before the cut and restarted beyond it.

**Cause.** By reading, `absent.rs` cancels unseen votes as the fleet grows.

**Fix.** None has been tried.

**No case shows it.**
