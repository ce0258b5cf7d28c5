# A ready balancer drops the packets of a backend that started beyond a cut

Status: open

A backend starts beside a balancer that is cut off, and takes sessions there. When their phones come to a balancer on the larger side, they get neither an answer nor a reset until the cut heals.

**Cause.** That balancer has no way to the backend, and has never heard it, so it has no verdict on it either.

**Fix.** None has been tried. Standing aside would leave the larger side with no balancer.

**Test.** `faults/run backend-starts-beyond-a-cut` shows it.
