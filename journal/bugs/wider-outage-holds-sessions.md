# An outage of the ledger holds sessions if it looks like a cut

**Found by** the independent test of the fix for revocations.

**How it shows.** Sessions stop reaching a named service if a site of two regions loses the ledger and NATS, or if a fleet loses the ledger, its quorum and a backend's machine. The fix's author had named both. They go on in a895c637.

**Cause.** Each [looks like a cut](../knowing-who-is-revoked.md#two-regions), beyond which a driver may have been revoked.

**Not fixed.** No rule is right in both runs. Serving a revoked driver was the worse bug, so the hold stays.

**Tests.** The expected failures `two-regions-stop-without-ledger-and-nats` and `half-a-fleet-stops-without-the-ledger`.
