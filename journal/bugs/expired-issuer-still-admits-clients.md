# An expired issuer still admitted clients

**Found by** the independent test of the gateways.

**How it showed.** Old and new sessions were served after the issuer in `forward.client_ca` had expired.

**Cause.** A trust anchor has no dates in TLS, and the timer looked only at the chain that the client showed.

**Fix.** The chain is verified against the issuers that have not expired, and again whenever one does. See [the design](../who-may-be-served.md).

**Test.** The fault case `expired-issuer-still-admits-clients`.

**Cost.** A second verification for each session with a certificate.
