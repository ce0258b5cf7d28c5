# A revocation closes the driver's tunnels

After `revoked`, a driver's requests through a gateway still succeeded, because tunnels are admitted by certificate and revocations name drivers.

The courier's roster now lists each gateway session under every name in its certificate, and closes it in the same call that closes the
driver's own sessions. So `revoked` covers both, and dispatch did not change. One lock covers the check and the listing.

A revocation may carry a time, which voids the tokens that expire by then. Treating a certificate as a token was the first plan. But an operator gives the
present time plus a token's lifetime, and a certificate lasts a year, so the stolen phone would have kept its tunnel. The time is compared with the
certificate's start instead. The cost is that a new certificate works only if it starts after that time, or after a lift.

Revocation lists of the certificate's issuer were rejected: they need a second channel to every backend, and close no session that is open.
