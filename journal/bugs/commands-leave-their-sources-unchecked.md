# Three commands trusted a source that they had not checked

**Found by** the independent test of the store's procedures, by reading the code. Each case fails without its fix.

| Case | Cause | Fix |
|---|---|---|
| `move-hides-a-restored-ledger` | A move into PostgreSQL did not read `v1/commits`, so it took a restored ledger for a whole one. | Such a move rebuilds the receipts, as `recover` does, and prints the time of the last. |
| `second-folder-drops-the-firsts-kept-updates` | An import into a store that had never served cleared all kept updates. | It drops only those that [came from the same source](trial-of-the-bucket-revives-a-replaced-route.md). |
| `recover-with-a-lost-part-takes-another-store` | A ledger counted as empty if any part was, which turned off the guard against another fleet's store. | Each part is asked. |
