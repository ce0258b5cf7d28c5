# A stopping backend idled through its drain, and then dropped events that had waited for a stream

Status: fixed

The independent test of the second fixes for JetStream found it. With a stream lost, 11 MB held and 50 ms to NATS, about half of 20,000 confirmed pings never reached a live subscriber.

**Cause.** The backend gave up on the stream only in its last second, and each batch takes a round trip.

**Fix.** At first it gave up halfway through its drain. Now [no event waits for a stream](../discovered-streams.md).

**Test.** `a_backend_that_stops_waits_for_a_stream_and_its_subscribers_do_not`.
