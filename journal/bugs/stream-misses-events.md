# A JetStream stream that is away still misses some events

Status: fixed

It is what remains of [the events that a stream missed](jetstream-misses-kept-events.md). Release 0.2 has all of it.

**Arrivals and departures.** NATS has no way to send a message to a stream and not to its subject's subscribers. So an event that comes while a stream is away must be late for subscribers,
or come to them twice, or be missed by the stream. These events are promised once, and dispatchers push routes on them, so the stream misses them. They are counted, and `homing.online` replaces them.
`faults/run stream-misses-an-arrival` shows it.

**Photos' events that a backend owes when it stops or dies.** They are only in its memory. It waits through its drain and logs the rest, and `homing photos list --since` finds the photos.
Handing them to another backend would not cover a death, or the last backend. `faults/run stream-outlasts-a-drain` shows it.

**A user that may not list streams.** Its backend cannot tell a stream that is away from none, and logs the permission that it needs. `faults/run unlisted-stream-misses-events` shows it.

**The final fix.** With [named streams](../events.md), arrivals wait for their stream and may repeat, photos' events wait in the ledger, and no listing is needed.
