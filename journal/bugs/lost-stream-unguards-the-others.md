# While one JetStream stream is lost, a healthy one misses events when its leader changes

Status: fixed

The independent test of the second fixes for JetStream found it, with five servers. A stream of photos lost its only server, and 72 s later a stream of pings lost its leader.
That stream missed 164 and 246 of 2,760 confirmed pings. In the first 60 s, every subscriber waited with the lost stream.

**Cause.** One gate held all events for all streams, so it had to open in the end, and then it guarded none.

**Fix.** There is no gate. Every event is published at once, and each stream has [queues of its own](../discovered-streams.md) for what it has yet to acknowledge.
That removes the 60 s, the hurry in a drain, and the wait on each new connection. A backend now also asks for streams through a server that has JetStream off.

**Tests.** `each_stream_gets_every_event_once_and_in_order_whatever_befalls_another`, `a_lost_stream_costs_another_nothing`, `a_ping_that_a_stream_is_owed_outlives_its_backend`,
`subscribers_do_not_wait_with_a_stream_which_gets_its_events_in_order_when_it_is_back`, and `faults/run stream-behind-a-plain-server`.

**Cost.** Subscribers see again what a stream missed. A stream [misses the arrivals and departures](stream-misses-events.md) of its outage, which the gate held for it.
