# The design that discovered JetStream's streams

[Named streams](events.md) replaced it. Its code is `debts.rs`, `debts/` and `streams.rs` in `crates/homing-dispatch/src` at c18dcb62.

A NATS server takes events, and drops them, while a stream has no leader. So a backend keeps a copy of each event until its stream acknowledges it (`homing-dispatch/src/debts.rs`).

**A stream is sent a batch only when it has acknowledged the last.** That is what keeps the order. When live events went at once, [a short election](bugs/stream-gets-pings-out-of-order.md) let them overtake the missed ones.
A stream that has not just answered gets one event of each driver, since it may get its leader in the middle of the batch. One gap is left: an election that is over within 100 ms of the last
acknowledgement, and ends between two events of one driver in one batch. Closing it would hold every driver to one event a round trip.

**Subscribers do not wait with a stream that is stalled.** The first design held all events until every stream had a leader. It had to give up after some time, and
[each](bugs/jetstream-misses-kept-events.md) [rule](bugs/stop-drops-a-large-held-backlog.md) for that [lost events](bugs/lost-stream-unguards-the-others.md).
Now, after 500 ms, they are shown the events early, with a `Nats-Expected-Stream` that no stream can match. The stream's refusals also show that it is back, even while JetStream as a whole has no leader.
The price is that [a stream in another account](bugs/lost-stream-starves-another-account.md) gets those late.

**A stream that answers promptly has the link to itself.** New events then go once, in their turn. Showing them early too [doubles the load](bugs/stream-never-catches-up.md) when there is least room.

**A driver whom NATS refuses holds up no other.** Those events are forgotten once NATS has taken others in the same batch. If it refuses all, they are kept.

**One event tests a stream.** JetStream's word on a leader can be stale, and subscribers see every repeat.

**Only a whole listing says which streams there are, and only a stream's own answer settles its events.** Silence, errors and [refusals](bugs/brief-refusal-unguards-a-stream.md) never make a backend forget a stream.
Until the first listing, every event may have one. So events [wait for their turn](bugs/new-backend-puts-pings-out-of-order.md), and a copy of each stays [whoever answers it](bugs/other-stream-answers-for-a-lost-one.md). They are sorted when the listing comes.
If [a plain server has brought no word of JetStream](bugs/new-backend-on-a-plain-server-loses-pings.md), or NATS refuses the question, events go at once and only the copies stay.
The same goes for [a server with JetStream that is silent](bugs/new-backend-starves-another-accounts-stream.md), except during a cluster's first question. Only [the kinds that a missing stream keeps](bugs/away-photo-stream-repeats-every-ping.md) wait for it.
[Thirty seconds with no answer at all](bugs/unanswered-listing-keeps-every-event.md) mean that there is no stream. A server with neither JetStream nor a cluster shows that at once.

**Phones keep the pings that a stream is owed,** so those outlive the backend. The price is that a phone whose session breaks during the outage repeats up to 1,024.
