# A kept update is passed after a restart of NATS

The independent record of the whole site found it. A backend whose lease had lapsed lost NATS for under a second, and its phone showed 1, 3, 2.

**Cause.** A roll call need not wait for a lapsed backend, which so missed the news of update 2. It still trusted its mailboxes, since it heard everyone that it knew.

**Fix.** A backend that has had no roll for a term trusts no mailbox while it hears of one that has the ledger.

**Not chosen.** Distrusting mailboxes at each reconnection misses a lost route between two NATS servers. Distrusting them after any term without the ledger would stop these updates in every outage.

**Cost.** Such a backend passes no update with `Homing-Keep` until it has the ledger again, or has sent its phones away.

**Test.** `faults/run kept-update-is-passed-after-a-nats-restart`.
