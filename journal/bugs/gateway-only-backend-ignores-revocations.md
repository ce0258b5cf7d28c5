# A backend with only a gateway ignored revocations

**Found by** the independent test of logins.

**How it showed.** After a plain `revoked`, the driver's certificate still opened tunnels there.

**Cause.** Only a courier followed the ledger, and a backend without one served unguarded.

**Fix.** It follows the folder's ledger, or refuses to start. See [the design](../who-may-be-served.md).

**Test.** The fault case `gateway-only-backend-ignores-revocations`.

**Cost.** Off loopback, such a backend needs `[courier]` or `forward.revocable = false`. `revoked` waits up to 3 s for its renewal.
