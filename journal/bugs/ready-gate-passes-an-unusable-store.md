# A rolling restart carried an unusable store through the fleet

Status: fixed

The independent test of the operator's tools found it. Each backend's `/ready` gave 200 for its first seconds.

**Cause.** A backend counted as sound until its store had failed for 3 s.

**Fix.** While another backend gives receipts, a starting one's `/ready` waits until its store takes a write and has the fleet's latest step.
Waiting for the witness too took over 3 s on a disk that syncs in 80 ms, which the audit's `deaths` does not allow. So a bucket's copy that is under a minute old
passes the gate, and the backend turns impaired 3 s later. Waiting at every start was tried first, and a fleet
that started from nothing then took 4 to 8 s to be ready on a busy machine.

**Tests.** See `a_backend_that_joins_with_another_store_is_never_ready`.
