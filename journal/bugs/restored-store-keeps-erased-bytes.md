# A restored store keeps erased bytes, some beyond any `delete`

**Found by** the independent test of the store's procedures.

**How it showed.** A folder's ledger moved into PostgreSQL, a driver was erased, and the store alone was restored from a backup from before the move. `recover` cleared the erased photo and its link.
It left that delivery's copy in `v1/conflicts/`, and the erased small item in `v2/ledger.sqlite`. Another `delete` removed the first, and not the second.

**It breaks** M11, and "`delete` erases items with every copy of them".

**Cause.** `verify` does not list `v1/conflicts/`. `remove_moved_ledger` spares a ledger that is open, as a backup from before the move is, even if the database's ID succeeds its own.

**Fix.** `verify` clears what was set aside if its key is barred as erased. A folder's open ledger is removed if the database succeeds it and knows every receipt in it.

**Test.** The case `restored-store-keeps-erased-bytes`. In its control, the store is not restored.
