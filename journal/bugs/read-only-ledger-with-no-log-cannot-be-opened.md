# A read-only ledger with no log, or no index, could not be opened

**How it showed.** `homing photos list` on a read-only folder now and then said "unable to open database file".

**Cause.** The last program to close a folder's own ledger deletes the log's index and then the log, and SQLite can make neither in a read-only folder. A command exits while another thread closes the ledger, so it leaves any of three states.
Of 1,500 exits under load, 265 left no log, and 89 a log with no index. The first fix covered only the former, and the case then failed on the latter.

**Options.** Waiting for the close at each exit would remove the third state, but not from a backup that leaves the index out, as SQLite allows. Ignoring such a log would hide its commits.

**Fix.** Both states are read without locks: as immutable with no log, and with the index in memory otherwise. An answer counts only if neither file has changed meanwhile.

**Test.** The case `read-only-backup-of-the-last-release-is-imported` forces both states. In the second, the ledger's head is only in the log.
