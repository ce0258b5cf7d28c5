# A revoked certificate was still passed to services

**Found by** the independent test of the gateways.

**How it showed.** Beside another driver's token, a revoked certificate reached a named service in `client-cert`.

**Cause.** Only the two gateways' branches listed a session for revocation.

**Fix.** Every session with a certificate is judged before its application is chosen. See [the design](../who-may-be-served.md).

**Test.** The fault case `revoked-certificate-is-still-vouched-for`.

**Cost.** Nothing measurable.
