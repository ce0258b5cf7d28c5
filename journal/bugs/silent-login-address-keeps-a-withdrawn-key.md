# One silent address of the login service kept a withdrawn JWT key valid

Status: fixed

**Found by** a model's test of the connectors, on cf46680e.

The service's name had two addresses, and the first machine was lost in silence. The service then replaced its key. After 380 s the old key's token still got a receipt, and the new key's got no session.

**Cause.** The client had a limit only for the whole fetch. It spent all of that on the first address, and began there again each time.

**Fix.** The addresses share the time for connecting. After a fetch has failed, the next begins at the next address, which also passes a machine that takes connections and never answers.
Shuffling, as the bucket's client does, would return to such a machine at random, and would put no bound on the wait.

**Cost.** A silent first address delays each fetch by its share of 5 s. A hung one delays the keys by 10 s, once. Addresses are no longer tried in the system's order.

**Test.** The case of this name, and `hung-login-address-keeps-a-withdrawn-key`.
