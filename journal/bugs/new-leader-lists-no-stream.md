# A stream missed events when NATS's new leader listed no streams

Status: fixed

Repeating the checks of CI found it. `a_backend_that_stops_waits_for_a_stream_and_its_subscribers_do_not` failed in 3 runs of about 850. After a restart of the cluster the stream lacked a confirmed ping and a photo's event, and the backend logged no loss.

**Cause.** A new leader of NATS 2.9.10 answers `$JS.API.STREAM.LIST` before it knows its streams. A client that asked every millisecond got an empty listing after 4 restarts of 10, each time for less than a millisecond.
A backend that asked at that moment took the stream to be deleted, and forgot what it owed.

**Fix.** A listing that lacks a known stream, or one of its subjects, is asked for again after 1 s, and only the second answer counts. So is a backend's first listing, if it is empty. A single server with JetStream has no elections, and is believed at once.

**Tests.** `faults/run new-leader-lists-no-stream new-leader-lists-no-stream-to-a-new-backend`.

**Cost.** On a cluster, a backend learns 1 s later that a stream is deleted, or that there is none. Until then it treats events as it does before any listing, so subscribers can see repeats.

**What is left.** Nothing in the answer marks it as early. A first listing that has some streams but not all is still believed, and so is a leader that takes over 1 s.
