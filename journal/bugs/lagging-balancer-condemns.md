# A balancer that missed the new secret condemned the backends that retired the old one

Status: fixed

The independent test of the core found it. A balancer came back with its old file after step 3. In step 4 each backend fell silent to it, and it declared them dead. Once it had the file it told them so, and 35 of 60 sessions ended.
Release 0.2 reached the same verdicts, but refused the file and so never passed them on.

**Cause.** It counted silence though it could not have heard those nodes (`homing-fleet/src/balancer/footing.rs`).

**Fix.** A balancer counts no silence while its secret is retired, or some node has moved to one that it lacks. The count begins afresh when it gets the file.

**Test.** `a_balancer_that_missed_the_new_secret_condemns_no_worker_that_retires_the_old`.

**Cost.** If every balancer has lost the new file after workers moved, a silent backend's phones wait for the file or for the workers to go back.
