# A backend that was cut off served a revoked driver

**Found by** the independent test of logins.

**How it showed.** Twenty seconds after `revoked`, a new session reached a service, and its ping and arrival were later published.

**Cause.** A failed renewal counted as leave to serve.

**Fix.** Service rests on word from the ledger, or on evidence of an outage. A backend announces again only once it has the whole list, and leaves out revoked sessions. See [the design](../knowing-who-is-revoked.md).

**Test.** The fault case `cut-off-backend-serves-a-revoked-driver`.

**Cost.** A backend that loses the ledger and NATS holds all its drivers until it has sent them away. One that is paused for 10 s in an outage needs a peer or the ledger before it serves again.
