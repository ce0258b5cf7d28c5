# A new backend kept events from a stream in another account

Status: fixed

The independent test of dispatch's fixes found it, after [the fix for a new backend's order](new-backend-puts-pings-out-of-order.md). The backends' account had a leaf node and no JetStream, so NATS never answered the listing.
A backend that stopped within 30 s had given one of five photos' events to another account's stream. One that ran on repeated its first 30 s of events.

**Cause.** The backend took its server's JetStream for a sign of a stream. Nothing acknowledged the first event, so the rest went only in messages that streams refuse.

**Fix.** Silence is no reason to hold events. They go at once, and copies stay, which a drain waits for.
A cluster takes 4 s to name a stream that is away, so there they still wait during the first question, unless the backend stops.

**Tests.** `faults/run new-backend-starves-another-account`, and `a_backend_that_stops_lets_go_of_what_waits_for_a_presumed_stream_and_keeps_copies`.

**Cost.** On a cluster with JetStream that never answers, subscribers see a backend's first 6 s of events twice, and another account's stream lacks them if the backend dies meanwhile.
If JetStream leaves the first question unanswered, a stream that returns before the next answer can get events out of order.
