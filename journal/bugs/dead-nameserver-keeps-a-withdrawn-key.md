# A silent name server kept a withdrawn JWT key valid

Status: fixed

**Found by** a model's test of [the fix for a hung login service](hung-login-node-keeps-a-withdrawn-key.md).

The first of two name servers fell silent, and the login service replaced its key. For a minute every fetch timed out, and the old key's token still got receipts. A kept connection had hidden this for up to 90 s.

**Cause.** glibc waits 5 s for its first name server, which is all that a fetch may take. The late answer was thrown away.

**Fix.** A lookup runs on after its fetch, and its answer is kept. A fetch uses the last answer once its own lookup has taken a second.

**Cost.** While lookups are slow, a change of address is followed one fetch late, and a backend that starts loses its first fetch. `homing check` has no last answer, so it still fails then.

**Test.** The case of this name.
