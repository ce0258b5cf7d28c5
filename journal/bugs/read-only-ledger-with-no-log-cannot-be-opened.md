# A read-only ledger with no log, or no index, could not be opened

**How it showed.** `homing photos list` on a read-only folder now and then said "unable to open database file". One run of CI failed so, in the file of cases `migration_meets_splits_and_imports`.

**Cause.** The last program to close a folder's own ledger deletes the log's index and then the log, and SQLite can make neither in a read-only folder. A command exits while another thread closes the ledger, so it leaves any of three states.
Of 1,500 exits under load, 265 left no log, and 89 a log with no index. The first fix covered only the former, and the case then failed on the latter.

**Options.** Waiting for the close at each exit would remove the third state, but not from a backup that leaves the index out, as SQLite allows. Ignoring such a log would hide its commits.

**Fix.** Both states are read without locks: as immutable with no log, and with the index in memory otherwise. An answer counts only if neither file has changed meanwhile.

**Two more states.** A model then tried every pairing of seven lengths of the log with four of its index, on a read-only mount and in a folder whose modes forbid writing. Ten of the 56 still failed.

- With no log and such modes, SQLite says "attempt to write a readonly database" and not "unable to open", so the fix did not apply. It now covers both errors.
- A log of just its header, beside an index, is what a program leaves if it dies as it begins the log. A reader that cannot write takes that for a race, and tries for ten seconds, so the command "gave no answer in 5s".
  Such a log has no commit, so a user who may not write the ledger now reads it as immutable.

**Tests.** The case `read-only-backup-of-the-last-release-is-imported` forces the first two states. In the second, the ledger's head is only in the log. `read-only-copy-of-a-killed-ledger-is-not-read` plays 40 pairings.
