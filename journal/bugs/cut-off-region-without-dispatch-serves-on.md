# A region with no `[dispatch]` takes its cut from the ledger for an outage

**Found by** the independent test of the fix for revocations.

**How it shows.** An open session and a new one reach a service 20 s after the other region answered `revoked`, as in a895c637.

**Cause.** A backend learns that there is another region only through NATS. By the code, one that has had no NATS since it started does not know either.

**Not fixed.** The roll would have to name each backend's fleet, which was not tried.

**Test.** The expected failure of this name.
