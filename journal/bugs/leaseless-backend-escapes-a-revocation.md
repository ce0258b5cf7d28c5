# A backend with no lease escaped a revocation

**Found by** the independent test of logins.

**How it showed.** `revoked` named no backend, while one that had never had a lease carried the driver's stream.

**Cause.** Catching up from a peer was for good, and the others forgot a backend once it fell silent.

**Fix.** It serves only while it has word, and the others remember and name it. See [the design](../knowing-who-is-revoked.md).

**Test.** The fault case `leaseless-backend-escapes-a-revocation`.

**Cost.** Nothing measurable.
