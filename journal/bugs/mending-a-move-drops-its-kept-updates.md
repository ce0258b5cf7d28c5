# Importing a backup to mend a move drops the move's kept updates

**Found by** the independent test of the store's procedures.

**How it showed.** A folder had lost a photo, so `import --final` exited with 2 and `verify` called it `missing`. The operator imported a backup, as the manual says, ran `import --final` again, which exited with 0, and started the backends.
A route that had been answered `kept` was gone, and the phone showed the route that it had replaced.
It takes a backup with an earlier label, so one from before any `recover` or accepted copy, and no backend may have started on the bucket yet.

**It breaks** K1 and M13, and "a move keeps kept updates".

**Cause.** `Ledger::add_kept` takes a `roll` that names the source for a store that has never served, even if this import is not final. The backup has the source's ID, so all of `kept` is cleared and the backup's rows are copied.
The guard in `rest_of_ledger` is a bar on the label's name. The backup passes it, while the second `--final` is stopped by it, and so does not bring the updates back.

**Fix.** Once a final import has run, only another final one replaces the kept updates.

**Test.** The case `mending-a-move-drops-its-kept-updates`. In its control, the backup has the folder's present label.
