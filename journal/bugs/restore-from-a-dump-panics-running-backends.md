# A backend that runs through `pg_restore` can panic, and then stays ready but never publishes a photo's event again

**Found by** the independent test of the ledger.

**Kind:** crash or hang. **It takes** several faults.

The promises: in docs/promises.md, "A backend notices a restored ledger if it ran through the restore", and in docs/photo-store.md, "Recovery needs no restart." That page's procedure does say to stop the backends first.

Steps: eight backends with `[dispatch]` have run for 50 s. The ledger is restored by `pg_restore --clean`, with 3 s between making the tables and filling them, as in any large dump. `homing photos recover` succeeds. The backends that did not panic are then drained, and a phone uploads a photo.

Expected: a receipt and its event. Got: 5 or 6 backends log a panic at crates/homing-ledger/src/script.rs:182. They keep running, answer `ready`, and give the receipt. No event comes in 30 s.

It showed in 4 of 4 runs. The control, which restores in one transaction, showed it in 0 of 4.

Cause: an open connection outlives the dropping of the tables, and finds `head` and `relay` empty. `read_cursor` (crates/homing-ledger/src/rules/events.rs:88) then panics in `Results::one`. That ends the task which relays events and serves `homing.photos`, and nothing watches that task. A backend is spared only if its next request is a write, which fails and drops the connection.

`ReadHead` (rules/head.rs:113) has the same mistake, and would end the store's watch. A panic in `Witness::read` would end the ledger's thread. Neither was seen.

**Fix.** An answer that lacks a row or a value is now an error, like any other that leaves the outcome unknown.

**Test.** The case `restore-from-a-dump-panics-running-backends`.
