# An outage of the ledger holds sessions if it looks like a cut

**Found by** the independent test of the fix for revocations.

**How it shows.** Sessions stop reaching a named service if a site of two regions loses the ledger and NATS, or if a fleet loses the ledger, its quorum and a backend's machine. The fix's author had named both. They go on in a895c637.

**Cause.** Each [looks like a cut](../knowing-who-is-revoked.md#two-regions), beyond which a driver may have been revoked.

**Why no rule is right.** In `half-a-fleet-stops-without-the-ledger`, a backend hears one balancer with no quorum, which misses a backend. So it does in `cut-off-zone-serves-a-revoked-driver`, where the rest of the fleet has answered `revoked`.
The same holds for `two-regions-stop-without-ledger-and-nats` and `cut-off-region-serves-a-revoked-driver`. If the servers fall silent, the backend gets the same packets in each pair, and must serve in one and hold in the other.

These two cases kill the servers, so their ports are closed, which a cut's are not. But a dead proxy or pooler on the backend's own side also gives a closed port, as does a firewall that rejects. Serving on that evidence would bring the old bug back for those sites.

**Why the hold stays.** The old bug took one fault, a cut, and served a revoked driver for as long as that lasted, after dispatch had been told `revoked`. This one takes two or three faults at once, and gives no wrong answer. It closes no session, and ends when any one of them does.

**Tests.** The expected failures `two-regions-stop-without-ledger-and-nats` and `half-a-fleet-stops-without-the-ledger`.

**An independent reading.** The pair of two regions is alike once the servers fall silent. The other pair is not alike as it is played: in `half-a-fleet-stops-without-the-ledger` the backend still has NATS, and in `cut-off-zone-serves-a-revoked-driver` it has none.
It is alike only to a cut-off zone that keeps a server of NATS. A region in that state serves on, since dispatch can reach it there, so holding here is a choice, and the opposite one. Neither expected failure is proved impossible to pass as it stands.
Nor does the hold always take two faults. If one region has both the ledger and NATS, losing that region stops the other's named services.

**Later.** What was left of this ended when [one plain lease](../one-plain-lease.md) replaced the guess between an outage and a cut.
