# Pings are called saved by a stream that loses them

The recorder found it. On NATS 2.9.10, replicated streams lost from 1 to 250 acknowledged events when their leader was cut off. On 2.15.1, six such runs lost none of 229,657.

**Cause.** Any acknowledgement counted as *saved*, and `homing check` only gave advice.

**Fix.** Such a stream still gets every event in order, but the outcome is *sent*. The check fails, and backends log the same words. [The design](../judging-streams.md) says how they know.

**Cost.** An app that insists on `Saved` needs a newer NATS.

**Test.** `faults/run old-replicated-stream-is-called-saved`.
