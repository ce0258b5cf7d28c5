# `recover` deletes a restored SQLite ledger without reading it

**Found by** the independent test of the store's procedures.

**How it showed.** PostgreSQL was lost soon after a move into it, and the only backup was of the folder's own ledger. The operator put that at `v2/ledger.sqlite`, named an empty database, and ran `recover`.
That exited with 0, said that the small items were lost, and deleted the file that had them. They are gone for good if the backup was moved there and not copied.

**It breaks** M13, and step 2's "restore what you have". The manual has no step for just this restore.

**Cause.** `take_over_own_ledger` takes only a ledger with the label's ID, and not the one that this succeeds. `remove_moved_ledger` then deletes any ledger that stands beside `v1/ledger-has-moved`.

**Fix.** `recover` takes over a ledger that the label's succeeds. An open ledger is deleted only if the database knows every receipt in it.

**Test.** The case `recover-deletes-a-restored-own-ledger`. In its control, the store's label goes back too.
