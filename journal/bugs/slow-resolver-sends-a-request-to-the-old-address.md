# With a slow resolver, a driver's request went to an address that DNS had dropped

Status: fixed

**Found by** a model's test of [the shared resolver](../one-resolver.md), which brought it. No release had it.

**How it showed.** A named service moved, another server took its address, and the resolver took 1.5 s. A driver's request went to the other server, and she got its 200.

**Cause.** The last answer served once a lookup had taken a second, however old it was. A ledger or a bucket proves which it is, but a service is plain TCP.

**Fix.** A service's dial waits for a fresh answer, as it did in the release.

**Cost.** A silent nameserver again slows or fails new connections to services that are given by name.

**Test.** The case of this name.
