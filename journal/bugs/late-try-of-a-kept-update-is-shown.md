# A held-up try of a kept update with no key is shown after a later one

Status: open

**Found by** a model's record of dispatch under faults, with two phones for one driver.

**How it shows.** An update's first try waits in a paused backend, and its retry is read on one phone. The next update is read on the driver's second phone. The backend then wakes, and the second phone shows the older one.

**Cause.** Such an update gives the phone no order, and one that was read leaves no mark in the ledger. `unless_stale` in `agent/updates.rs` takes it for ordered all the same.

**What to try.** Taking it for unordered there should mend a pause. A stalled link to NATS needs the phone to know its order. Neither has been tried.

**Test.** The expected failure of this name.
