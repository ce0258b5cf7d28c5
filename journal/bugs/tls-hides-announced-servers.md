# With TLS, backends did not learn the servers that NATS 2.9 announces

Status: fixed

It was a known issue of [the backends' own NATS client](../nats-client.md). A backend that listed one server of a cluster stayed without NATS when that server died.

**Cause.** The client dropped the list that a server sends before TLS, since anyone could have written it. NATS 2.9 sends no other until its cluster changes.

**Fix.** The addresses in that list are kept. A server at one must show a certificate for the name in `dispatch.nats`, so a forged address gets no login.

**What cannot be known.** A name in that list is still dropped, since a forger could give one for which he has a certificate. List such servers in `dispatch.nats`.

**Cost.** Someone who can alter the connection can make a backend try false addresses at its next dial, which delays it.

**Test.** The case `tls-hides-announced-servers`.
