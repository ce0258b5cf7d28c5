# After `recover` from a store's backup, backends call the recovered store a copy, and give no receipts

**Found by** the independent test of the later fixes to the store and to updates.

**Kind:** hang. **It takes** a restore, as the manual gives it.

The promise, in docs/photo-store.md: "One procedure serves after a restore or loss of the store", and "Recovery needs no restart".

Steps: a backend's machine and the store's disk are lost, and the PostgreSQL ledger lives. The store is restored from a backup that lacks the last photo. `recover` is run, and a backend starts at a new address.

Expected: receipts. Got: none in 50 s, with "the store is a copy". The remedy that the log names, `create`, changes nothing. In the control no photo is missing. **A regression** of 7fbf524d: a895c637 serves at once.
It also hangs with only clean stops and old addresses, if the ledger is restored too and one of two backends starts.
Two such backends both hang. Restarting one after the dead lease has lapsed frees both. Backends that all return at their old addresses did not hang.

Cause: `recover` clears the mark, and leaves the leases. Any holder that is not joining sets `is_beside_unmarked` for good (crates/homing-store/src/proof/joining.rs), and `find_newest_photos` then demands the very photo that `recover` has named as missing.
By the code, a gateway-only backend's lease would do the same at every start.

**Fix.** Labelling records the last receipt's time in the ledger, and only later photos are demanded, by [the rule](../proof-after-the-write.md#silence-is-no-proof). A first fix went by the label's own time, and failed with a store whose clock is behind.

**Test.** The case `recovered-store-is-called-a-copy`.
