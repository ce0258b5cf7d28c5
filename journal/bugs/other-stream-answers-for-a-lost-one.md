# Another stream's answer settled the pings of a stream that was away

Status: fixed

The independent test of the clients and connectors found it. A stream beyond a leaf node kept the same subjects. The account's own stream got none of the confirmed pings of its outage, and nothing counted them.

**Cause.** An acknowledgement was matched by its number alone.

**Fix.** Only the listed stream's own answer settles an event. It is known by its name, and by its JetStream domain if the listing or the backend's server gives that.
Before the listing, a copy of each answered event stays, with a note of who answered. [The design](../discovered-streams.md) has the whole rule.

**Tests.** `faults/run other-stream-answers-for-a-lost-one namesake-answers-a-new-backend`, and `a_new_backends_stream_gets_every_ping_whoever_else_answers`.

**What is left.** Two streams of one name cannot always be told apart. A cluster of NATS 2.9 lists no domain, a server with JetStream off need not know it, and a refusal carries none.
`faults/run namesake-answers-through-a-plain-server` shows the loss. Different names avoid it.

**Rejected.** Taking an unknown domain to be empty would discard every answer of a stream that has one. `$JS.API.INFO` gives the domain, but needs another permission, and would not cover refusals.

**The final fix.** With [named streams](../events.md), only an acknowledgement with the stated name and domain counts.
