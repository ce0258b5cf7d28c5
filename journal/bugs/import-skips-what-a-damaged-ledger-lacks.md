# `import` silently skips the items that a damaged ledger lacks

**Found by** the independent test of the store's procedures.

**How it showed.** One bit of a folder's `ledger.sqlite-wal` was wrong, so SQLite dropped the later commits with no error. With no backup, the operator made `v2`, ran `recover`, and imported the damaged folder, by steps 2 to 4.
`import` said "0 failed" and exited with 0. A video that had its receipt, and was whole in that folder, was neither copied nor named. A plain photo came by its link, with no event.

**It breaks** P10, M13 and E2.

**Cause.** That `recover` makes a ledger with a new ID, so the damaged folder is not `is_own`. `Taking::unrecorded` then takes each write with no row for one that is under way in another fleet, and reports nothing.
`import` does not read `v1/commits`, which shows that the ledger has gone back.

**Fix.** `import` compares the source's ledger with `v1/commits`. If it is behind, it says so, and takes and announces the writes that have no row. That file can lag by a second, so `import` also names each write that it leaves.

**Test.** The case `import-skips-what-a-damaged-ledger-lacks`. In its control, the log is whole.
