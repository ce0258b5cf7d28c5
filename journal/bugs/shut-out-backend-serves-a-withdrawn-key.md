# A backend that `migrate --finish` has shut out still serves, and takes a withdrawn token key

Status: fixed

**Found by** a model's test of upgrades and the operator's tools.

**Promise.** `--finish` shuts the last release's backends out for good, and an old disk cannot revive a withdrawn key.

**How it showed.** A machine that had missed the upgrade came back with cf46680e and the old `token.key`. The ledger refused it, so it was `impaired`. The store then went away, so all backends were, and it got a share of new sessions. A withdrawn key's token reached a named service there.

**Cause.** The finish is enforced only in the ledger. cf46680e serves without a lease once a peer on NATS says `caught_up`, and new backends go on saying that (homing-dispatch's `agent/mod.rs`).

**Fix.** A backend never says `caught_up`, which only the last release reads. So an old backend serves only on a lease of its own, which the finish denies it.

**What failed.** The first try stopped saying so once a renewal had read the finished format. An old backend that started in the second before that renewal still served, in 15 runs of 20 under stalls.

**Cost.** During an upgrade, an old backend that alone is cut from the ledger holds its sessions after 8 s, where a new peer's word kept it serving.

**Test.** `shut-out-backend-serves-a-withdrawn-key`.
