# A lapsed backend served a revoked driver beside a slow ledger, or in a later outage

**Found by** the independent test of the fix for revocations.

**How it showed.** A backend lost the ledger, its lease lapsed, and then it lost NATS. The other answered `revoked`, and named it. It still served that driver 15 s later if the ledger's answers took 1.6 s, or if the ledger died just after the answer. Both are so in a895c637.

**Cause.** Slow reads do not make it hold. Nor do reads within a term of its last word, which is safe only while it has a lease for which the answer must wait.

**Fix.** While its reads are slow, a backend answers `unknown` in place of a `revoked` that names others.

**Not fixed.** The outage. Balancers could pass on the latest revision with the age of the read, or the answer could wait a term from when the lapsed backend was last heard. Neither was tried.

**Tests.** The case of this name, and the expected failure `outage-just-after-a-revocation-lets-a-backend-serve`.

**Cost.** Within an hour of a lapse, a ledger whose answers take over 1.5 s gives no `revoked`. The revocation is still committed and enforced.
