# The upgrade's step 4 saves a ledger without its log, and the next command deletes the log

**Found by** the independent test of the operator's tools.

**How it showed.** A fleet of a895c637 kept three updates, and moved its ledger into PostgreSQL, which dropped them. The operator copied `v2/ledger.sqlite` away, as the step says, to keep them.
The copy had none of the three, and opened with no error. This release's next `photos create` then deleted the only files that had them. So would a nightly `delete`.

**It breaks** step 4 of `CHANGELOG.md` (Upgrading), whose one purpose is to keep those updates and events.

**Cause.** A backend exits without a checkpoint, so up to 4 MB of the last commits stay in `v2/ledger.sqlite-wal`. Those are the likeliest to be the dropped updates and events.
The step names only "that file", and `own_ledger::remove_ledger` deletes `v2/ledger.sqlite*`.

**Fix.** The step names `v2/ledger.sqlite*`, and says how to read the copy.

**Test.** The case `upgrade-step-saves-a-ledger-without-its-log`, which copies the files that the step names. In its control, the operator copies `v2/ledger.sqlite*`.

**Cost.** None.

**An independent reading.** The case copies what the step names, so it follows the text. No other page tells an operator to copy that file without its log.
