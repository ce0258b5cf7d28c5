# A ready balancer drops the packets of a backend that started beyond a cut

Status: fixed

**Since the redesign.** A balancer now looks for any worker that an ID names. Its phones get doubts, and resets once a quorum has missed it for 12 s. What follows describes the design before it.

A backend starts beside a balancer that is cut off, and takes sessions there. When their phones come to a balancer on the larger side, they get neither an answer nor a reset until the cut heals.

**Cause.** That balancer has no way to the backend, and has never heard it, so it has no verdict on it either.

**Fix.** None has been tried. Standing aside would leave the larger side with no balancer.

**Test.** `faults/run backend-starts-beyond-a-cut` shows it.

**Seen again.** At plain seed 980004816 a backend restarts twice beyond a cut. The larger side never heard its second life, so that one's phones get no reset until the cut heals, 17 s after it died.
The seed passes before 34b0cb6, which stopped verdicts on incarnations that this side has never heard, because they ended living sessions.
