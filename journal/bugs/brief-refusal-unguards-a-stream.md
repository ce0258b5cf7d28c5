# One refused listing made a backend forget its streams

Status: fixed

The independent test of the clients and connectors found it. NATS refused `$JS.API.STREAM.LIST` for a moment. The backend dropped the pings that it owed to a stream, and guarded none for five minutes.

**Cause.** A refusal was taken for a listing with no streams.

**Fix.** Only a listing changes which streams there are. After a refusal the backend asks again in 3 s, and then less often, up to every 30 s. One that has never had a listing keeps copies for 30 s.
While there is no listing, one event tests a lost stream [at growing intervals](gone-stream-repeats-a-stale-ping.md), since nothing else would show that it is back.

The first page of a listing was taken for the whole in the same way, so streams after the 256th were not guarded. The backend now reads every page.

**Tests.** `faults/run brief-refusal-unguards-a-stream stream-on-a-later-page`.

**Cost.** NATS logs a refusal every 30 s for each backend that may never list. Subscribers see each test as a repeat.
