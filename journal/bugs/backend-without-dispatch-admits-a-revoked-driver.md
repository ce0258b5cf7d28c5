# A backend without dispatch admitted a revoked driver

**Found by** the independent test of logins.

**How it showed.** Restarted in an outage of the ledger, it confirmed a revoked driver's ping.

**Cause.** It waited only for a try at the ledger, and not for an answer.

**Fix.** It waits for the revocations, as every other backend does.

**Test.** The fault case `backend-without-dispatch-admits-a-revoked-driver`.

**Cost.** Such a backend admits nobody until the ledger returns.
