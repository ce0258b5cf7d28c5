# A backend that started while the photos' stream was away repeated every ping

Status: fixed

The independent test of dispatch's fixes found it, after [the fix for a new backend's order](new-backend-puts-pings-out-of-order.md). No stream kept pings, yet 333 of 439 came twice.

**Cause.** JetStream gives only the name of a stream that is away, so every kind of event waited for it, and was published again when it proved to have no stream.

**Fix.** JetStream picks such a stream by its subjects all the same. So the backend also asks about pings and about photos, and a kind waits only if the answer has the stream or is late.
On a cluster with JetStream it asks both before its first listing too.

**Tests.** `faults/run away-photo-stream-holds-pings`, and `pings_neither_wait_nor_repeat_for_a_missing_stream_of_photos`.

**Cost.** Such a listing takes two more questions, and up to half a second longer. If NATS always needs over 250 ms to answer, the repeats remain.
