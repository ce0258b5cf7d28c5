# An impaired backend sent its phones to one that refused them

**Found by** the independent test of [the rank for a worker that refuses one address](one-address-sends-the-others-to-a-cordoned-backend.md), which caused it.

**How it showed.** All phones had one address, as behind a proxy, and it had its whole share of one backend. The other backend lost the ledger.
It closed four working sessions of the TCP gateway, and all four phones were then refused. On c9478e82 they kept their sessions.

**Cause.** Such a worker now says `ready`. Placement read the new bit, but the counts that balancers give to backends did not.
By the code, evening out used the same counts to ask a cordoned backend's sessions to move.

**Fix.** In those counts a worker that refuses some address is full, as it was before.

**Test.** The case of this name.

**Cost.** A backend cannot tell whom another refuses. While every other one refuses some address, an impaired backend keeps all of its phones, though some would be admitted elsewhere.
