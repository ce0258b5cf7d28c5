# Events that NATS refuses are dropped uncounted

Status: fixed

The independent test of the operator's tools found it, and release 0.2 has it too. With a NATS user who may not publish to `homing.photo.>`, ten photos had receipts and none was ever announced.
`homing_dispatch_dropped_total` stayed at 0, so no alert could fire.

**Cause.** The echo that follows a batch was taken as proof of the whole batch, and the server's refusals were only logged.

**Fix.** The server names each refused subject before it returns the echo (`homing-dispatch/src/refusals.rs`). If it has refused all of a batch's pings, or all of its photos' events, those are kept and tried again
each second, while the other kind goes on. Every refusal counts as `denied`, which raises `HomingDispatchDropping`. The manual lists the permissions.

**Rejected.** Treating a refusal as a lost echo would repeat the events that the server did take, for as long as the permission is lacking. Keeping one refused driver's events among others' would in time fill
every batch, so those are dropped and counted. So is an arrival, which must not come after its departure.

**Cost.** A fleet whose user is denied pings on purpose now keeps 16 MiB of them, and a drain waits for its whole grace. `homing check` cannot try these rights without announcing an event.

**Test.** `a_kind_of_event_that_nats_refuses_is_counted_and_kept_while_the_other_goes_on`.
