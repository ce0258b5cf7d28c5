# A backend with no lease was never announced gone

**Found by** the independent test of dispatch.

**How it showed.** A backend started and died in an outage of the ledger, and its drivers never counted as departed.

**Cause.** Ends were announced only from the ledger's rows.

**Fix.** Those that heard it record a lapse for it, unless the ledger has its lease or its goodbye. That is announced like any other. Announcing from memory would have been lost with NATS.

A rolling restart in the same outage then lost that knowledge, so each newcomer is now told of such backends.
If every backend stops before the ledger returns, no process is left that heard it. A file on each machine would help only where the same machines return, and was not built.

**Tests.** `leaseless-backend-is-never-announced-gone` and `leaseless-backend-is-forgotten-with-its-witness`. The expected failure `leaseless-backend-is-forgotten-with-its-fleet` shows the rest.

**Cost.** Its `gone` has an empty `name`, since heartbeats carry none.
