# A balancer that missed a new secret and starts behind a cut is ready, and drops packets

Status: open

It was found by reading the code, and then shown on real processes. A balancer and a backend were stopped while the secret was replaced, and started behind a cut.
The balancer was ready, and served none of the phones that came to it.

**Cause.** A balancer learns that it lacks a secret only from other nodes. IDs under that secret look like junk to it, so they are no sign of a partition either.

**Test.** `faults/run missed-secret-behind-a-cut` shows it.
