# A stopping backend idled through its drain, and then dropped events that had waited for a stream

Status: fixed

The independent test of the second fixes for JetStream found it. With a stream lost, 11 MB held and 50 ms to NATS, about half of 20,000 confirmed pings never reached a live subscriber.

**Cause.** The backend gave up on the stream only in its last second, and each batch takes a round trip.

**Fix.** It gives up halfway through its drain (`Dispatch::hurry`). Streams that are well are still waited for. The same run then lost none of 19,992.

**Test.** `a_backend_that_stops_publishes_what_waited_for_a_stream` now needs the event before the drain's end.

**Cost.** A stream that returns in the second half of a drain misses what was held, which is counted.
