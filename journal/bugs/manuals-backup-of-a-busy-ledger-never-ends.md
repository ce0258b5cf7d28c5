# The manual's backup of a folder's own ledger never ends while phones send

**Found by** the independent test of the operator's tools.

**How it showed.** The ledger had 81 MiB, and one phone sent 50 items a second. `sqlite3 v2/ledger.sqlite '.backup FILE'` had not ended after 30 s, and printed nothing.
`VACUUM INTO` under the same load ended at once. Where there are no snapshots, such a fleet gets no backup of its ledger, nor of its photos, which the manual puts second.

**It breaks** M1 and M13: `docs/photo-store.md` (Back up, restore and move) gives that command, and does not say to stop the backends.

**Cause.** `.backup` copies 100 pages at a time, and starts again whenever another process commits. It ends only if a whole copy fits between two commits.
Each backend also renews its lease every second, so by the code a ledger that takes over a second to copy fails in an idle fleet too.

**Fix.** The manual gives `VACUUM INTO`, which reads one snapshot. `recover` turns the copy's log on again.

**Test.** The case of this name, which runs the manual's command and restores its file.
