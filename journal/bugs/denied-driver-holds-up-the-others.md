# One driver whom NATS refuses stops the other drivers' events

Status: fixed

The independent test of [the retry of refused events](denied-events-are-lost-uncounted.md) found it, and release 0.2 does not have it. After 600 large pings of a driver whom NATS's permissions denied,
dispatch got none of another's. A fleet that denied all pings on purpose published 7,000 a second without end.

**Cause.** A batch that was wholly refused went back to the head of its queue. Once refused events filled a batch, nothing else was ever sent with them.

**Fix.** The retry is undone. What NATS refuses is counted and dropped, and a stream's queue forgets what waits behind it with the same subject.

**Cost.** Events that are refused while a permission is lacking are not announced when it is granted, as in release 0.2.

**Tests.** `a_driver_whom_nats_refuses_is_counted_and_holds_up_nobody` and `events_that_nats_refuses_hold_up_none_in_a_stream`.
