# While any one part of a split ledger is away, no driver of any part gets a receipt

**Found by** the independent test of the ledger.

**Kind:** broken promise. **It takes** an ordinary fault.

The promise, in docs/ledger.md: "While another part is away, its own drivers' photos wait, and revoking one of them gives `unknown`."

Steps: split a ledger in two with deploy/split-ledger.sql. A driver of the first part gets a receipt. Kill the second part's server, wait 5 s, and let the same driver upload again.

Expected: a receipt, since that driver's part and the store are well. Got: none in 30 s. The log says `the photo store cannot be used`. With the eight parts that the journal plans, each part's failover stops the whole fleet's photos.

It showed in 4 of 4 runs. The control, with no kill, showed it in 0 of 4.

Cause: `heads` in crates/homing-store/src/store.rs:99 uses `run_everywhere`, which fails if one part does. The look (store.rs:156) then fails, `accepted` is cleared (watch.rs:240), and every upload waits in `health.usable()`.

`fresh_key` (store.rs:94) has the same mistake. Once the ages are a minute old, it needs every part's head to make one driver's key. The case waits for that too, if its first check passes.

**Fix.** A backend keeps each part's age and trouble apart, and judges the label by the parts that answer. That is safe, since each claim is checked by its own part.
An absent part still counts as the backend's trouble, so that phones leave one that alone is cut off from it. But it holds no other driver's photo back.

**Cost.** While a part is away, no backend saves pieces of slow uploads.

**Test.** The case `absent-part-stops-every-drivers-photos`.
