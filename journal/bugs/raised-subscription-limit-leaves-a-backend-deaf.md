# A backend whose subscriptions NATS refused for `max_subs` takes no updates after the limit is raised, while it says that it is ready and connected

**Found by** the independent test of dispatch.

**Kind:** crash or hang. **It takes** an ordinary fault.

**Promise.** docs/promises.md: every promise holds "with no operator's help" through NATS's faults and a missing permission. The manual names no least `max_subs`. The client's own comment says "Subscriptions outlive a connection or a refusal" (crates/homing-dispatch/src/nats/mod.rs:3).

**Steps.** One backend serves Ann. NATS restarts with `max_subs: 2` in its account. A reload then raises that to 100.

**Expected:** updates are read again within seconds, as after a mended permission. **Got:** none is read in 30 s. `/ready` says ready, and `homing_dispatch_connected` is 1. The only sign is the earlier warnings in the log.

**How often.** 5 of 5 on NATS 2.15. The control, which restarts with 50, 0 of 3.

**Cause.** `note_denial` marks a subscription for another try only after "Permissions Violation" (crates/homing-dispatch/src/nats/pump.rs:206). NATS says "maximum subscriptions exceeded", and keeps the connection.

**Elsewhere.** A backend adds a subscription for each of up to 64 backends that have gone (agent/former.rs:8), so a limit that fits at first can be reached later.

**Fix.** That error names no subscription, so the client asks for all of them again each second, and counts it as a denial.

**Cost.** None.

**Test.** `faults/run raised-subscription-limit-leaves-a-backend-deaf`.
