# An outage of the ledger holds a backend that serves only a gateway

**Found by** a review during the fix of [a backend without a ledger](backend-without-a-ledger-hides-an-outage.md). No release had the bug.

**How it showed.** A backend with `[forward]` and no `[courier]` carried nothing once its ledger's folder had been away for 12 s.

**Cause.** The courier that keeps its revocations was never attached to the server, so it never heard the balancers say that nobody reads the ledger.

**Fix.** `Warden::attach` attaches it. That also lets the backend tell the fleet when it does read the ledger.

**Test.** The case of this name.

**Cost.** None.
