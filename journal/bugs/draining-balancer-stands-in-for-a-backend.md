# A rolling restart of balancers during a cut drops a backend from the fleet's size

Status: open

The independent test of the balancers' counts found it. The balancers get SIGTERM one by one during a cut, and keep their disks. With equal halves a living backend was declared dead, in five runs of five, where release 0.2 ended no session in three. With one zone cut off, `offline`, `revoked` and `backends` were false.

**Cause.** By reading, a draining balancer counts in `known` but not in `floor` (`balancer/footing.rs`).

**Fix.** None has been tried.

**No case shows it.**
