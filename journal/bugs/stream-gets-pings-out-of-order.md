# A planned change of a stream's leader put old pings after newer ones

Status: fixed

The independent test of the replay to streams found it. It showed in 6 of 6 step-downs. No release has it.

**Cause.** A miss was noticed after 2 s. The new leader kept the events of that time, and the missed ones followed them.

**Fix.** A stream is sent a batch only when it has acknowledged the last. [The design](../discovered-streams.md) names the narrow gap that is left.
The case `new-leader-reorders-a-batch` shows that gap. It answers in JetStream's place, since no real election can be timed to fall inside a batch.

**Tests.** `a_leader_that_steps_down_puts_no_ping_out_of_order`, and `each_stream_gets_every_event_once_and_in_order_whatever_befalls_another`, whose elections now have any length.

**Cost.** An event that a stream keeps can wait for the acknowledgement of the batch before it. When a stream stalls, subscribers wait for about half a second, once.

**Rejected.** Noticing a miss sooner, by a later acknowledgement, comes too late: that event is in the stream by then.
