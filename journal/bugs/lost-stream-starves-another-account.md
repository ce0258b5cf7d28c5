# While one stream is away, a stream of the same subjects in another account waits

Status: proven impossible

The independent test of the replay to streams found it. The second stream had 11 of 100 pings, and would never have got the rest if the first had been deleted or its backlog had overflowed. Release 0.2 gives it all at once, and gives the first none.

**Cause.** Every stream refuses an event that is shown early, not only the one that is behind.

**Fix.** An event that was shown early is published once more without the header, whether its stream returns, is deleted, or has no room for it. So the second stream is late, and no longer loses them.
It still misses what the first would miss when a backend stops or dies.

**Why it waits.** Both streams hear the same message, and the first may get its leader at any moment. So a live event that the second can keep, the first can keep too, ahead of what it has missed.
Only a header could tell them apart. `Nats-Expected-Stream` needs the second's name, which the backend cannot list. An expected last ID or sequence holds only for one publisher, or for one stream's numbers.
So either the first loses its order, or the second waits. We kept the order.

**Tests.** `a_lost_streams_debts_are_bounded_and_end_when_it_is_deleted_and_others_get_them_all`. `faults/run lost-stream-delays-another-account` shows the wait, and that nothing is lost.

**With [named streams](../events.md).** A stream that no setting names now delays nobody. While a named stream is away, a stream of the same subjects elsewhere still waits, and loses nothing.
Suppose that ping 1 is unacknowledged and ping 2 is published in a form that the other stream keeps. The named stream has the same subjects and may have the same name, so it would keep that form too,
and it may have come back just after missing ping 1. No backend can know that it has not. So either its order can break, or the other stream waits. The manual says so, and `faults/run named-stream-starves-another-account` checks that nothing is lost.
