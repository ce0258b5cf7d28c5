# `acceptStream` never gave an older session's streams, though the phone acknowledged them

Status: fixed

The independent test of the clients and connectors found it. After a backend's pause of 3 s the phone had two sessions, and 40 messages
that were pushed on the first were lost.

**Cause.** Each call accepted only on the newest session. Streams that came between two calls were also lost when their session ended.

**Fix.** A task for each session passes its streams into one queue. It ends when the session has no stream left, and either has ended,
or has been replaced and carries no stream that the app holds. Holding every session until its end would have kept a draining backend
waiting for its whole grace.

**Test.** `a_stream_that_came_between_two_calls_is_accepted_after_its_session_has_ended`.

**Cost.** A stream that the app never accepts keeps its session open. Only the last 16 such sessions are kept, so that a backend cannot
fill the phone's memory.
