# A balancer that missed a new secret and starts behind a cut is ready, and drops packets

Status: fixed

**Since the redesign.** A balancer now grades itself from what it reaches, and the router prefers one that hears a quorum ([why](../quorum.md)). What follows describes the design before it.

It was found by reading the code, and then shown on real processes. A balancer and a backend were stopped while the secret was replaced, and started behind a cut.
The balancer was ready, and served none of the phones that came to it.

**Cause.** A balancer learns that it lacks a secret only from other nodes. IDs under that secret look like junk to it, so they are no sign of a partition either.

**Proof.** Take a second run in which the rest of the fleet has lost power, no secret was replaced, and an outsider sends random bytes. Without the secret, an ID cannot be told from those (P5), so the two nodes get
packets that they cannot tell apart. If the balancer stood aside in the first run it would in the second, and anyone could then stop a fleet's last balancer.

**Test.** `faults/run missed-secret-behind-a-cut` shows it.
