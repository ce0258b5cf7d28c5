# An upgrade gave the fleet to a stale clone

**Found by** the independent test of proof after the write.

**How it showed.** The first upgraded backend started on an old snapshot. It gave receipts, and the real store was then refused.

**Cause.** Backends of the last release write no marks, so a snapshot of any age had the latest.

**Fix.** A backend that nobody vouches for must find each part's newest photo, unless a mark or a labelling has come since. That is part of [the rule](../proof-after-the-write.md#silence-is-no-proof), which also tells of two tries that refused restored stores. A clone that has that photo still passes.

**Cost.** A real store that has lost that photo is refused until it is put back, or `homing photos create` is run.

**Tests.** The cases `upgrade-gives-the-fleet-to-a-stale-clone` and `upgrade-refuses-a-store-that-lost-a-photo-for-good`.
