# `check` and `verify` pass a restored ledger, and `recover` then deletes the keys that events gave

**Found by** the independent test of the operator's tools.

**How it showed.** A folder's ledger in PostgreSQL was restored with the backends stopped, and the store's marks were ahead of it. `homing check` exited with 0. So did a plain `homing photos verify`, as a nightly job would run it.
That called each later photo's link `recorded`, under `v1/photos/`, and its real key `unclaimed`. `recover` then reported each real key as `cleared`, and deleted it.
So every event since the backup names a key that is gone. The bytes stay under the link, and by the code each item gets a second event with that key. The manual warns only of `--clear-unclaimed`.

**It breaks** E2 (a true key, and one event unless mended), M13, and M2, since `check` passes a ledger that every backend refuses.

**Cause.** A command asks `lags` only if the ledger's mark is gone from the store, which keeps the last 256: an hour's when idle, or minutes under load. It never asks `lacks_commits`, so by the code a folder's own ledger passes at any age. `verify::record_late` then takes a hard link for an earlier release's photo,
and `recover` keeps that row, and clears the write as its spare.

**Fix.** `check`, `verify`, `delete` and `import` make the test for a restore that a joining backend makes, and name `recover`. Each lists the marks for that.

**Test.** The case of this name.
