# A server with only a retired fleet secret passed for the fleet

Status: fixed

**Found by** a model's test of the operator's tools, on cf46680e.

The secret was replaced by the runbook, which says that the old one is then worthless. Another fleet, with that secret and a certificate that the phone did not trust, took the phone's packets. It got the token and a photo, and the phone took its receipt.

**Cause.** The phone still held a TLS ticket that the old secret had sealed, and a resumed handshake shows no certificate. So the secret, which every balancer and bridge holds, was worth as much as the TLS key.

**Fix.** A ticket's key follows from the secret and the private TLS key together. Whoever can open a ticket now could also have shown the certificate. That protects stock clients and earlier apps too, from their first ticket of this release.

| Option | Why not |
|---|---|
| The client drops its ticket when its IDs are retired | It misses a phone that was offline during the replacement, and every stock client. |
| Shorter tickets | The hole stays open for as long, and the thief can issue the next ticket. |
| Put the TLS key in the ticket's context | That was only authenticated data, and a thief can decrypt without checking it. |

**Cost.** A session resumes only on a backend with the same TLS key, so a new key costs each phone one full handshake. So does the upgrade, since neither release opens the other's tickets.
A program that builds its own TLS settings must set `ServerConfig::ticket_key`. `homing::tls::server_config` does.

**What is left.** A thief with both the secret and the TLS key can go on resuming a client's sessions after the certificate has expired, while that client keeps coming to it.

**What failed.** The first fix missed a renewal that a backend loads by itself, so its tickets stayed under the old TLS key. A model's test of that fix found it.

**Test.** The case of this name, `ticket-outlives-a-renewed-tls-key`, and `a_ticket_opens_only_whole_and_with_both_the_secret_and_the_tls_key`.
