# A backend without a ledger hides an outage

**Found by** a review of the rule that [a backend serves only while it knows who is revoked](../knowing-who-is-revoked.md). That rule brought the bug, and no release had it.

**How it showed.** Beside a backend that served only HTTP/3, a courier's backend held its sessions throughout an outage of the ledger.

**Cause.** A backend took any other that was not impaired for one that reads the ledger, and so took the outage for a cut of its own.

**Fix.** A backend's heartbeat says whether it reads the ledger, and a balancer's answer says whether another does. The claim has a deadline, so it ends even if the task that follows the ledger stalls.

**Tests.** The case of this name, and `a_backend_is_told_of_another_that_reads_the_ledger_impaired_or_not` in the fleet's `tests/fleet/impairment.rs`.

**Cost.** One byte in each heartbeat, and each worker's lock once for each renewal.

**Rejected.** Falling back to "not impaired" for nodes of a895c637 would have kept this bug during an upgrade.
