# A failed store hides a cut from the ledger

**Found by** a review of the rule that [a backend serves only while it knows who is revoked](../knowing-who-is-revoked.md).

**How it showed.** A backend with neither the ledger nor NATS confirmed a revoked driver's ping, while the only other backend had lost its photo store.

**Cause.** The balancers said only that every other backend was impaired, which is also what they said in an outage of the ledger.

**Fix.** Heartbeats say whether a backend reads the ledger, impaired or not, as for [the opposite mistake](backend-without-a-ledger-hides-an-outage.md).

**Test.** The case of this name.

**Cost.** While no other backend is ready, the cut-off one has nowhere to send its phones, so it holds them until the cut or the store is mended.
