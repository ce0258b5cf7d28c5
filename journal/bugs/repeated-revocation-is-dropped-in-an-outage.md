# A repeated revocation was dropped in an outage

**Found by** the independent test of dispatch.

**How it showed.** A lift at sequence 20 won over a revocation at 30.

**Cause.** Memory kept a request only if it refused more than the standing one.

**Fix.** Every numbered request is merged by the rule of the ledger, and committed later.

**Test.** The fault case `repeated-revocation-is-dropped-in-an-outage`.

**Cost.** A lift can take effect before it is committed.
