# The larger side of a cut stays ready, and drops the packets of a backend that started beyond it

Status: open

It is the cost of [sparing such a backend](returning-nodes-are-outvoted.md). Its phones get no answer through those balancers until the cut heals. No session ends.

**Cause.** Those balancers have no way to the backend, and may not reset its phones.

**Rejected.** Standing aside. The smaller side may do so too, so nobody would be served, and a replayed ID could withdraw every balancer.

**Test.** `faults/run larger-side-drops-a-newcomers-packets` shows it.
