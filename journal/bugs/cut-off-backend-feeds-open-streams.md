# A backend that was cut off went on feeding open streams

**Found by** a variation of the independent test's case of a cut.

**How it showed.** After `revoked`, a service still reached the driver through all three gateways.

**Cause.** Tunnels had no valve, and the valve held only what phones send.

**Fix.** Every session with a certificate has the valve, and a stream's writes wait while it is shut.

**Test.** The fault case `cut-off-backend-feeds-open-streams`.

**Cost.** A look at the valve for each write.
