# Presence gives a dead session while NATS is cut

The independent test of the core found it. The backend of a living app lost NATS, and `homing.presence` described the app's earlier session.

**Cause.** The request went only to the backends that were heard.

**Fix.** An answer that would call the app dead is checked by a roll call. Without everyone's word it is `unknown`.

**Cost.** Such an answer takes a roll call, and is `unknown` while the ledger is away.

**Test.** `faults/run presence-gives-a-dead-session-while-nats-is-cut`.
