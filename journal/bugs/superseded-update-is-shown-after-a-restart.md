# A replaced route's plain retry is shown once the backends have forgotten its key

**Found by** the fix of [a plain update that a kept one swallowed](kept-update-swallows-an-offline-one.md), which brought it back.

**Steps and result.** Route 2 replaces route 1, and is read. The backend restarts. A retry of route 1 drops `Homing-Keep` and `Homing-Key`, and the phone showed it after route 2.

**Cause.** Only the memory of the backends that handled the first try knew its key.

**Fix.** An update with a key that is kept or `superseded` leaves a *trace* in the ledger until it expires. Traces come with each reading of a mailbox, so the driver's backend gives the retry its key back with no further query. They are rows of `kept`, and no column is new.

**Options.** Asking the ledger about each plain update would cost a commit each, and let them overtake each other. Having the phone say that it is in doubt would need a new message.

**Cost.** After an arrival, numbered plain updates wait in order for the mailbox's first reading, for about a second at most, and not at all once the ledger is known to be away. A driver has up to 64 more rows, and `superseded` takes a second commit.

**Later.** That held only for a driver's 64 traces that expire last. [The ledger is now asked](replaced-routes-retry-has-no-trace.md), and there is no such limit.

**Tests.** `faults/run superseded-update-is-shown-after-a-restart superseded-update-is-shown-on-arrival superseded-update-is-shown-after-many-routes`.
