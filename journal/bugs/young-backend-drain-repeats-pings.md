# Draining a backend in its first 30 s can repeat all its pings

Status: fixed

The independent test of dispatch's fixes found it. On a cluster with no JetStream, a backend was drained after 20 s, and its phone sent all 40 pings again. They keep their `Nats-Msg-Id`.
It also shows on a plain leaf node, and for a user that may not list streams.

**Cause.** Phones keep their pings while the backend [cannot tell whether JetStream is absent or away](new-backend-on-a-plain-server-loses-pings.md).

**Test.** `faults/run young-backends-drain-repeats-pings` is expected to fail.

**Rejected.** NATS behaves the same in both cases. So releasing the pings at a drain, or undoing that fix, would lose confirmed pings whenever JetStream is only away, which is worse than a repeat.
Putting the drain off until the 30 s are over would use up the time that phones have to move.

**The final fix.** With [named streams](../events.md), a ping that has no stream is settled as soon as the server has taken it.
