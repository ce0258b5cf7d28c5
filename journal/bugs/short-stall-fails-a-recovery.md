# A ledger's stall of 3 s ended `recover`

Status: fixed

**Found by** a model's test of [the lanes to the ledger](../lanes-to-the-ledger.md), which brought it. No release had it.

**How it showed.** PostgreSQL was paused for 3 s while `recover` rebuilt 8,000 receipts. It failed with "too many requests are waiting", and left the ledger closed until it was run again.

**Cause.** A request that a round trip leaves behind is refused once half of its 5 s have gone, which is meant for a queue that stands. `recover` keeps more requests open than one round trip takes, so any stall of over 2.5 s refused some.

**Fix.** A command asks more only as it gets answers, so its queue never stands. A store that names no backend, and the ledger of an imported folder, now let their requests wait for all of their time (`Ledger::for_a_command`). Backends that store photos refuse as before.

**Test.** `short-stall-fails-a-recovery`. Without the fix a try failed 4 times in 6, since enough writes must wait at the stall, so it is tried twice.
