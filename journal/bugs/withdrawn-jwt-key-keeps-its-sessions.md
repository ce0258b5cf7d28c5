# A withdrawn JWT key kept its sessions

**Found by** the independent test of logins.

**How it showed.** A session under a leaked key reached a service after the key, and then `[courier.jwt]`, had been removed.

**Cause.** A JWT's session recorded no key.

**Fix.** It records a digest of the key, issuer, audience and claim, and every change of keys reviews the sessions. See [the design](../who-may-be-served.md).

**Test.** The fault case `withdrawn-jwt-key-keeps-its-sessions`.

**Cost.** A login service that drops a key early now makes its phones log in again.
