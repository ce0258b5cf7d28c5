# A lapsed backend served a revoked driver beside a slow ledger, or in a later outage

**Found by** the independent test of the fix for revocations.

**How it showed.** A backend lost the ledger, its lease lapsed, and then it lost NATS. The other answered `revoked`, and named it. It still served that driver 15 s later if the ledger's answers took 1.6 s, or if the ledger died just after the answer. Both are so in a895c637.

**Cause.** Slow reads do not make it hold. Nor do reads within a term of its last word, which is safe only while it has a lease for which the answer must wait.

**Fix.** While its reads are slow, a backend answers `unknown` in place of a `revoked` that names others.

For the outage, `revoked` waits until the ledger has been read a term after each backend that it would name was last heard with another list, and after any outage since. The first version forgot the outage, which the story showed. The balancers then know of a read that makes that backend hold, whatever the ledger does next.

**What is left.** The answer can still come too soon if the backend that gives it has not heard the lapsed one in the last 30 s, and either another has or an outage has just ended. The expected failure `newcomer-revokes-between-two-outages` shows the second.

**Tests.** The case of this name, `outage-just-after-a-revocation-lets-a-backend-serve`, and the story `an_outage_just_after_a_revocation_lets_no_backend_serve_on`.

**Cost.** Within an hour of a lapse, a ledger whose answers take over 1.5 s gives no `revoked`. Nor is there one for about 9 s after a backend with no lease falls silent. The revocation is still committed and enforced.

**An independent reading.** The changed story is right to give up `revoked` after 1 s. Its 15 s are the promise's, and its other checks remain. On real processes, `revoked` came 11 s after a kill or a pause. But the wait also held up answers [for a backend that had the revocation](steady-revocations-are-never-confirmed.md).

**Later.** What was left of this ended when [one plain lease](../one-plain-lease.md) replaced the guess between an outage and a cut.
