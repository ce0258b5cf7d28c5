# A router that is slow to notice a dead balancer sends it everything

Status: open

**How it showed.** On the virtual clock, a ping at the fault in `half-vanishes.toml` took 9,863 ms at p99, where c18dcb62 took 4,379.
In `pelican-small.toml`, which kills one of two balancers, all pings' p99 went from 426 to 916 ms.

**Cause.** The survivors hear no quorum and announce `degraded`. The dead balancers' last word was `ready`, so a router that uses the best
grade sends them everything until it notices that they are dead. A phone's other ports all lead there too.

**What bounds it.** A grade falls only after 2 s without a quorum, even if the others' ports are closed. A router with BFD drops a dead
balancer well before that, as `deploy/router/trial.py` shows. A router with no grades is not affected either.

**What is left.** A survivor cannot tell this from being on the small side of a cut, so no local rule mends it. The simulator's router always uses
grades, and needs a mode without them to stand for a cloud's load balancer.

**Test.** `slow-router-prefers-a-dead-balancer` is an expected failure.
