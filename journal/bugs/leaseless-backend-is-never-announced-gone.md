# A backend with no lease was never announced gone

**Found by** the independent test of dispatch.

**How it showed.** A backend started and died in an outage of the ledger, and its drivers never counted as departed.

**Cause.** Ends were announced only from the ledger's rows.

**Fix.** Those that heard it record a lapse for it, unless the ledger has its lease or its goodbye. That is announced like any other. Announcing from memory would have been lost with NATS.

**Test.** The fault case `leaseless-backend-is-never-announced-gone`.

**Cost.** Its `gone` has an empty `name`, since heartbeats carry none.
