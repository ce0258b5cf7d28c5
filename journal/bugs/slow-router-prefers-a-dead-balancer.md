# A router that is slow to notice a dead balancer sends it everything

Status: partly fixed

**How it showed.** On the virtual clock, a ping at the fault in `half-vanishes.toml` took 9,863 ms at p99, where c18dcb62 took 4,379.
In `pelican-small.toml`, which kills one of two balancers, all pings' p99 went from 426 to 916 ms.

**Cause.** The survivors hear no quorum and announce `degraded`. The dead balancers' last word was `ready`, so a router that uses the best
grade sends them everything until it notices that they are dead. A phone's other ports all lead there too.

**Fix.** The router reads `/grade`, which stays `ready` for 10.3 s after a quorum is lost, unless another balancer may serve better ([the reasons](../what-a-balancer-can-know.md)).

**What is left.** A survivor that misses both a possible quorum and a worker cannot tell that from being on the small side of a cut, so its grade falls after 2 s.
A router that takes over 10 s must use no grades.

**Tests.** `faults/run slow-router-prefers-a-dead-balancer`, and `a_slow_router_hears_of_a_lost_quorum_late_unless_another_may_serve_better`.
