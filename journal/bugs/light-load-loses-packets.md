# Healthy balancers under a light load sometimes lose packets

Status: open

The audit found it. Public sockets dropped 258 of 18,708 packets in one run, and 13 and none in others. The audit excuses a loss while a socket on the
way overflowed, in up to 1% of its cases.

**Cause.** It is not traced: a full buffer, or the balancer's own shedding. [The audit](../audit.md) has the runs.

**No case shows it.** No trigger is known. `STORIES="faults recoveries" audit/run short` shows it now and then.
