# A restore that copied `v1/checks/` last was accepted with no `create`

Status: fixed

The independent test of the operator's tools found it. Running backends gave receipts from the older state within 3 s, a delivery got a second receipt, and `create` then printed a time in the future.

**Cause.** The store's own first acceptance came back with the backup. A waiting backend saw it appear, took it for a new one, and extended it over every lost step.

**Fix.** An acceptance vouches only for what `create` saw. It writes `accepted` beside the mark of each waiting backend, and a backend takes an acceptance for new only if its own mark has that.
Marks have fresh names, so no backup does. Comparing the acceptance's date with the mark's was set aside, because this path exists for wrong clocks.

**Cost.** `create` makes a write for each waiting backend. One that begins to wait while `create` lists the store goes by the date alone, like one that starts just afterwards.

**Test.** `a_stores_own_acceptance_that_comes_back_from_a_backup_excuses_nothing_since`.
