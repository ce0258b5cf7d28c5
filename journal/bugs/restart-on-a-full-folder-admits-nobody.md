# A backend that restarts on a full folder admits no driver

**Found by** the independent test of the operator's tools.

**How it showed.** Phones filled a folder that has its own ledger, and pings and updates went on. After a restart, the backend closed every session after 5 s with code 47, so no ping or update passed until space was freed.
The ledger could be read all the while, as `homing photos list` showed. With no `[dispatch]` this is a regression, since a895c637 passes the case. With `[dispatch]`, a895c637 fails too.
An upgrade's restart is enough, and `spent-ballast-leaves-a-folder-full-for-good` can take the remedy away.

**It breaks** "photos wait on the phones, while everything else goes on" (`docs/photo-store.md`, When the store fails). The known issue covers only a ledger that cannot be read.

**Cause.** A backend learns the revocations only from `Query::Renew` (`homing-dispatch/src/queries.rs`), which also writes its lease. A full ledger fails that commit, so a starting backend never knows who is revoked.

**Fix.** A backend whose ledger cannot commit on a full disk frees half of the ballast, which [no new item may take](spent-ballast-leaves-a-folder-full-for-good.md), and keeps reusing the log. So leases, revocations and kept updates go on.

**What was set aside.** A backend that read the revocations with no lease would serve while no revocation waits for it. Emptying the log, where it is now reused, gave its 4 MB to small items in a hundred slow rounds.

**What is left.** Another program can take the freed room, and a disk that fills before it has a ballast has none to free. A full PostgreSQL still admits no driver to a backend that starts alone.

**Test.** The case of this name.

**Later.** A full ledger now counts as away, which is a limit of [one plain lease](../one-plain-lease.md).
