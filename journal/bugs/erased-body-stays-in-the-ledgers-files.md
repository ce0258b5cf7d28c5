# A deleted small item's body stayed in SQLite's files

**Found by** the independent test of the store's procedures, which saw it once.

**How it showed.** After `delete`, `v2/ledger.sqlite-wal` still had the body. The manual says that `delete` erases every copy.

**Cause.** SQLite's log keeps earlier versions of pages until it is overwritten, and a freed page keeps its contents.

**Fix.** Connections set `secure_delete`, and `delete` ends by emptying the log. It tries for a second without holding the lock, and warns if a reader such as a backup is in the way.

**Cost.** A freed page is written once more. Pages that 0.3.0 freed keep their contents until they are used again. PostgreSQL offers no such means, which the manual now says.

**Test.** The case of this name.
