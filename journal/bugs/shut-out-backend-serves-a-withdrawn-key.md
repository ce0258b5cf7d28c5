# A backend that `migrate --finish` has shut out still serves, and takes a withdrawn token key

Status: fixed

**Found by** a model's test of upgrades and the operator's tools.

**Promise.** `--finish` shuts the last release's backends out for good, and an old disk cannot revive a withdrawn key.

**How it showed.** A machine that had missed the upgrade came back with cf46680e and the old `token.key`. The ledger refused it, so it was `impaired`. The store then went away, so all backends were, and it got a share of new sessions. A withdrawn key's token reached a named service there.

**Cause.** The finish is enforced only in the ledger. cf46680e serves without a lease once a peer on NATS says `caught_up`, and new backends go on saying that (homing-dispatch's `agent/mod.rs`).

**Fix.** Each renewal reads the ledger's format. Once that shuts the last release out, a backend no longer says `caught_up`, which only that release reads. So an old backend has nobody's word to serve on.

**Cost.** One more column in a row that each renewal already read. An old backend that starts in the second before the others' next renewal may serve for one of its terms.

**Test.** `shut-out-backend-serves-a-withdrawn-key`.
