# A backend that started while a stream was away gave it new pings before the missed ones

Status: fixed

The independent test of the clients and connectors found it. The stream was back before JetStream had listed its subjects.

**Cause.** Events waited for their turn only once their stream was listed. Those that a listing handed to a stream also left its batch open, so new ones could join it.

**Fix.** Before the listing, pings and photos' events each wait for their turn as if they had a stream. Any answer that may be that stream's lets the next batch go, so a stream that is well does not wait for JetStream's own leader.

**Tests.** `faults/run new-backend-puts-pings-out-of-order`, `a_new_backends_stream_gets_every_ping_whoever_else_answers` and `a_stream_that_is_well_does_not_wait_for_its_listing_and_gets_no_repeat`.

**Cost.** If a backend's first listing is late by over half a second, events that prove to have no stream are shown early, and come again with the listing.

**What is left.** A stream that returns before a backend's first listing can still get its events out of order in two ways. Another stream may have answered for them meanwhile, or the backend may have had no sign of JetStream, because its server is a plain one, refuses the question or leaves the first one unanswered. It loses none.
`faults/run other-streams-answer-reorders-pings` shows the first. `faults/run unheard-stream-gets-pings-out-of-order` shows the second, and [closing it](new-backend-on-a-plain-server-loses-pings.md) would cost every fleet without JetStream.

**Rejected.** Holding everything until the listing would close the first gap. But it would starve streams that are well while JetStream has no leader, and they would lose photos' events with each backend that stops.

**The final fix.** With [named streams](../events.md), a driver's next event goes only when the last is acknowledged, from a backend's first event on.
