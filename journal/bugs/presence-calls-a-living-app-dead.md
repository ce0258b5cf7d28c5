# Presence calls a living app dead

The independent test of dispatch found it. A dead session on a backend whose clock was ahead passed for the newest, and `homing.presence` described it.

**Cause.** The first backend with any session answered, and it described its newest.

**Fix.** The request passes through all of the driver's backends, and carries the session that was heard last. A keeper now notes all of them, and not three. If it has no hint, it waits for the whole roll call.

**Cost.** One more NATS message for each further backend that has a session of the driver's.

**Test.** `faults/run presence-calls-a-living-app-dead`.
