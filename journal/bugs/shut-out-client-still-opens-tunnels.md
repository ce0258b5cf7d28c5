# A client whom a reload shut out still opened tunnels

**Found by** the independent test of the gateways.

**How it showed.** After `forward.anonymous` was turned off, or the root replaced, open sessions made new connections.

**Cause.** A session was judged only at its start.

**Fix.** Each session is judged again at a reload, and for each stream. See [the design](../who-may-be-served.md).

**Test.** The fault case `shut-out-client-still-opens-tunnels`.

**Cost.** A reload that removes an application or an issuer now closes its sessions.
