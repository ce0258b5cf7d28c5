# What a backend owes to JetStream's streams

A NATS server takes events, and drops them, while a stream has no leader. So a backend keeps a copy of each event until its stream acknowledges it (`homing-dispatch/src/debts.rs`).

**Nothing waits for a stream.** The first design held all events until every stream had a leader, which spared subscribers repeats. It had to give up after some time, and
[each](bugs/jetstream-misses-kept-events.md) [rule](bugs/stop-drops-a-large-held-backlog.md) for that [lost events](bugs/lost-stream-unguards-the-others.md).
Now events go at once, and each stream has its own queues, which only their size limits.

**A stream that missed an event gets that one and all that followed, in order.** Sending only the missed ones would leave an old ping as a driver's last, in the stream and for subscribers.
Live events would overtake them in the stream, so until it has caught up they carry a `Nats-Expected-Stream` that no stream can match. Its refusals also show that it is back,
even while JetStream as a whole has no leader. A stream that is back within the 2 s that it takes to notice a miss can still get events out of order.

**One event tests a stream.** JetStream's word on a leader can be stale, and subscribers see every repeat.

**Until JetStream has listed its streams, every event may have one.** Those that nobody acknowledges are kept, and sorted when the list comes. Silence and errors never make a backend forget a stream.

**Phones keep the pings that a stream is owed,** so those outlive the backend. The price is that a phone whose session breaks during the outage repeats up to 1,024.
