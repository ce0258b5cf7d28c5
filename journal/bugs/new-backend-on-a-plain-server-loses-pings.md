# A backend that started on a server without JetStream kept nothing for a stream that was away

Status: fixed

The independent test of the clients and connectors found it. The stream got none of the pings that came before the backend's first listing.

**Cause.** The backend took its own server's lack of JetStream for a listing with no streams.

**Fix.** In a cluster, that says nothing. Events go at once until JetStream is heard, and copies stay. The listing hands those to their streams.

**Tests.** `faults/run new-backend-on-a-plain-server-loses-pings namesake-answers-a-new-backend`, and `with_no_sign_of_jetstream_nothing_waits_and_copies_are_bounded`.

**Cost.** On a cluster with no JetStream, a backend holds up to 16 MiB of copies of each kind for its first 30 s, and phones keep those pings. A drain does not wait for them.

**What is left.** A cluster whose servers with JetStream are all away looks like one that has none. If that lasts for a backend's first 30 s, it drops the copies, and keeps nothing until JetStream answers.
`faults/run new-backend-gives-jetstream-up` shows it.

**Rejected.** With copies kept for ever, each phone of a fleet without JetStream would repeat 1,024 pings on every new session.
Making events wait for their turn unless NATS says "no responders" was tried. A cluster of NATS 2.9 with no JetStream is silent too, so it repeated each backend's first pings and held up its drain.

**The final fix.** With [named streams](../events.md), a backend waits for its stream however long JetStream is silent.
