# A region with no `[dispatch]` takes its cut from the ledger for an outage

**Found by** the independent test of the fix for revocations.

**How it shows.** An open session and a new one reach a service 20 s after the other region answered `revoked`, as in a895c637.

**Cause.** A backend learns that there is another region only through NATS. One that has had no NATS since it started does not know either.

**Why it is not fixed.** The roll could name each backend's fleet, but knowing of the other region does not help. Without NATS, the ledger is all that a backend hears of that region. If the ledger falls silent, it gets the same packets whether it is cut off or the ledger is down.
Holding would stop the region in every outage of the ledger, which is one ordinary fault, and which a895c637 serves through. Only a second link between the regions tells the two apart, and `[dispatch]` is that link.

The roll's names would help a backend that has `[dispatch]`, but has had no NATS since it started. That needs a new column, and was not tried.

**Tests.** The expected failure of this name, and `cut-off-region-that-never-had-nats-serves-on`. `region-without-dispatch-serves-through-an-outage` plays the outage, and passes.

**An independent reading.** The argument holds for a ledger that falls silent. The case of the outage kills the ledger, so it does not play quite the same packets as the cut, but a firewall that rejects would make them the same.
The cases' set-up now retries its first echo, and what they expect after the revocation has not changed.

**Later.** What was left of this ended when [one plain lease](../one-plain-lease.md) replaced the guess between an outage and a cut.
