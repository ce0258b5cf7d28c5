# In an upgrade, a stale snapshot is still taken for the store if the latest events are all small items

**Found by** the independent test of the later fixes to the store and to updates.

**Kind:** lost data. **It takes** a wrong mount during an upgrade.

The promise: no receipt comes from a copy.

Steps: as in `upgrade_gives_the_fleet_to_a_stale_clone`, but 600 small items follow the photo that the snapshot lacks.

Expected: a refusal. Got: the snapshot is ready, while a backend of a895c637 serves the real store. In the control 100 follow. a895c637 has it too.

Cause: `ReadNewestPhoto` (crates/homing-ledger/src/rules/marks.rs) takes 256 rows of each table before it leaves out the small ones, and finding none counts as a pass.

**Fix.** The newest photo is sought among a part's last 100,000 receipts, as part of [the rule](../proof-after-the-write.md#silence-is-no-proof). That bound keeps one query from holding up the ledger. At first a snapshot still passed behind more small items, so the search now goes on, page by page.

**Test.** The case of this name, and `stale-clone-passes-behind-100000-small-items`.
