# An overloaded NATS loses arrivals, and may not recover

[The run at scale](../depot-at-scale.md) found it. On one machine, a dispatcher sends four times what a route of 10 Mbit/s carries, for 20 s. NATS then drops the route as it did there. With 0.3.0, 9 of 40 drivers had an `offline` that no arrival followed.

**Cause.** [Arrivals were lost with the route](arrival-is-lost-with-a-route.md), and late heartbeats [drew filler and moved shards](../hung-backends.md).

**Fix.** Those two. Every arrival now comes, the stream has every ping in order, and updates are read within seconds of the load's end.

Updates recovered with 0.3.0 too, once the load fell. So this does not show what kept the large run down, where dispatchers' retries alone were above the target. That run has not been repeated.

**Retries.** Updates that fill half of a route never recover from a burst of 400 if each is retried every second: the backlog then offers four times the route's capacity, and grows.
Those requests cross the route before any backend sees them, so nothing that a backend does can lessen them. With retries held to a fifth of the usual rate the load is 60%, and the route recovers.
The manual now says so, and no longer sends a first retry by the plain subject, which doubles its messages. The expected failure `retries-keep-nats-overloaded` shows the first, and its control the second.

**Cost.** None of its own.

**Test.** `faults/run overloaded-nats-stays-collapsed`.

**An independent reading** of the retries. The arithmetic holds for a dispatcher that retries every second across the full route. It says nothing of one that backs off.
