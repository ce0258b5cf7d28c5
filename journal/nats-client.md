# Why backends have a NATS client of their own

A NATS server passes on any bytes that a publisher puts in a subject or a header. async-nats 0.53, the latest release, [ends its connection](bugs/wide-space-drops-nats.md) at some of them,
so one dispatcher's mistake cut every backend off in turn.

| Way around it | Why not |
|---|---|
| A subscription that leaves such subjects out | NATS has no such wildcard |
| A second connection for requests | Other requests are still lost, and [the order of revocations](order-of-revocations.md) needs requests and mail on one |
| A connection that declines headers | It loses `Homing-Sequence` |
| A relay in the backend that mends the lines | The library opens its own socket, so the relay would have to end TLS, hide the announced servers, and listen where any local user could use its certificate |
| A copy of the library | Tens of thousands of lines to keep, for the few that are used |

Backends need only to publish, subscribe, log in and dial again, which takes about 800 lines in `homing-dispatch/src/nats`. The client keeps the library's timing, and its rules for TLS to announced servers.
It differs in three ways. Nothing that is published outlives its connection. A server that was just left is tried last. Certificates are read as all of Homing's are, so a byte order mark is accepted.

**Looked at again when events were rebuilt.** 0.53.0 is still the latest release, and still splits a line with `split_whitespace` (`connection.rs:265`) and demands UTF-8 of it.
Events now need one more thing that it lacks: to write a batch and a `PING` to one named connection, and to learn which subjects the server denied before the `PONG`.
The library reports errors to a callback, in no order with anything else, and carries unsent messages over to its next connection. So the client stays.

The tests and the benchmark still use async-nats as the dispatcher, so the two check each other.
