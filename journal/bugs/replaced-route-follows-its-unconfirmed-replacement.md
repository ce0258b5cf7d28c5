# A replaced route is shown after its replacement, if the app was killed while it showed that

**Found by** the independent test of the clients.

**Kind:** wrong answer, which mends itself. **It takes** an app's death, and a late try of the old route before the new one is kept.

**Promise.** `docs/away.md`: "One that is replaced may still be shown, but never after its replacement" (K2). The known issue of this kind is for apps of 0.2 only.

**Steps and result.** Route 2 has `Homing-Keep` and `Homing-Key`, and goes straight to the phone. The app shows it, and is killed before it confirms. A try of route 1, with the same headers, reaches the next run.
The phone shows route 2, route 1 and route 2. Route 1 is answered `read`.

**Cause.** The ledger's mark rises only when an update is read or kept, and `Agent::check` (crates/homing-dispatch/src/agent/keeping.rs) only reads it.
The phone's next run ignores `KeptAndUnconfirmed` (client/update_log.rs). So for some seconds nobody knows that route 2 was shown. By the code, that lasts as long as the ledger is away.

**How often.** 3 of 3. The control, whose app lives, 0 of 2.

**Fix.** The phone already wrote a record before it handed a kept update over. Later runs now keep the latest such record of each key, for 16 keys, and show nothing lower under that key.
They cannot know whether the replacement was shown, so the lower one gets no outcome. It is kept, until its replacement is kept or read.

**What was weighed.** Answering `superseded` would be false if the app died before it showed the replacement. Answering `unknown` makes a backend retire the update, which would lose it.
Raising the ledger's mark before each showing would cost a commit, and would fail in an outage.

**Cost.** If nobody retries the replacement after its `unknown`, a lower update of that key waits until it expires.

**Tests.** The case of this name, and `each_keys_latest_unconfirmed_update_outlasts_any_number_of_runs`.
