# With no quorum and no ledger, one backend's crash held all the others

**Found by** the independent test of the fix for revocations.

**How it showed.** One of two balancers and the ledger died, and sessions went on. Then a backend was killed. The other held its sessions, though the balancer had proof of that death. They go on in a895c637.

**Cause.** The balancer missed the worker before it had the proof. The backend then waited for that number of workers for good.

**Fix.** [A lower number counts](restarted-balancer-speaks-for-a-cut-off-zone.md) if the balancer cannot have forgotten any.

**Test.** The case of this name.

**Cost.** A firewall that rejects a cut-off zone's packets makes the others look dead, so that zone serves on, as in a895c637. The expected failure `rejected-zone-serves-a-revoked-driver` shows it.

**Later.** What was left of this ended when [one plain lease](../one-plain-lease.md) replaced the guess between an outage and a cut.
