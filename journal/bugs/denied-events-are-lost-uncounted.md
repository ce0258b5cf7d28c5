# Events that NATS refuses are dropped uncounted

Status: fixed

The independent test of the operator's tools found it, and release 0.2 has it too. With a NATS user who may not publish to `homing.photo.>`, ten photos had receipts and none was ever announced.
`homing_dispatch_dropped_total` stayed at 0, so no alert could fire.

**Cause.** The echo that follows a batch was taken as proof of the whole batch, and the server's refusals were only logged.

**Fix.** The server names each refused subject before it returns the echo (`homing-dispatch/src/refusals.rs`). Every refusal counts as `denied`, which raises `HomingDispatchDropping`. The manual lists the permissions.
The events are still lost, and so are those with the same subjects that wait for a stream. `homing check` cannot try these rights without announcing an event.

**Tried and undone.** Keeping a batch that was wholly refused, and trying it each second, [held up every other driver](denied-driver-holds-up-the-others.md).
Treating a refusal as a lost echo would repeat the events that the server did take. A queue for each refused subject has not been tried.

**Test.** `a_driver_whom_nats_refuses_is_counted_and_holds_up_nobody`. The case `denied-ping-is-lost` shows the loss.

**The final fix.** A denied event now stays with its source, and holds up only its own driver. See [named streams](../events.md).
