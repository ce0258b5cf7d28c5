# After a restore, a revocation silently ended at the next full restart

Status: fixed

The independent test of the operator's tools found it. Backends merged the store's revocations into their memory, and never the other way.

After each reading a backend saves what the store lacks, lifts included. Each backend reads once after it has caught up, and the
keeper of the first shard reads every 5 s. That also brings imported revocations into force, and needs no signal from the store's proof.
It costs the fleet one listing every 5 s.

Tests: `a_restored_ledger_gets_back_what_the_backends_know`, `a_revocation_that_is_imported_into_the_ledger_comes_into_force` and
`a_revocation_that_the_store_has_lost_is_saved_again`.
