# A sound ledger was said to skip its standby

Status: fixed

**Found by** a model that traced CI's rare failures.

**How it showed.** A command said that the primary "names a standby, but its commits do not wait for one yet", when they did. Any case with a standby could fail so, most often with its files in memory and its cores shared.

**Cause.** A second connection had to catch a commit in the act of waiting, which may last microseconds. A watcher that got no core during any of the waits saw none.

**Fix.** [The commit reports its own wait](../proving-that-commits-wait.md), which also has the cost.

**Tests.** `busy-ledger-is-said-to-skip-its-standby` and `far-ledger-with-a-slow-disk-is-never-reached` both fail on cf46680e. The watcher's last form, which looked for three seconds without a pause, passed each in the one run that was made.
`logged-plans-hide-the-wait-for-a-standby` covers `auto_explain`, and `logged-plans-pass-for-a-wait` a server whose commits do not wait.

**A second reading** found that a miss became a refusal if the user might not read `pg_prepared_statements`, which the second form of the cancel needs. That is now a miss too, and `hidden-view-turns-a-miss-into-a-refusal` shows it.
