# A case read a node's log before it was written

Status: fixed

**Found by** a model that froze the nodes' threads one at a time, to trace CI's rare failures.

**How it showed.** With the log's thread frozen for up to 500 ms, `presence-gives-a-dead-session-while-nats-is-cut` broke in 2 runs of 10. It looked for a line whose effect it had just seen.

**Cause.** A node queues its lines for a thread, so a line can follow its effect. The product is right to do so. A check that a line is absent could pass falsely for the same reason.

**Fix.** The rig's `Process.log()` first waits until that thread sleeps, which it does only when its queue is empty. The case then broke in 0 runs of 20.

**Cost.** A read can take up to 10 s if the thread never rests. The probes' events and the nodes of `homing up` are not covered.

**Two more hazards were only read, and never seen.** A second server of a kind got a port from the kernel's own range, which a client could take before the server bound it. It now gets one below that range. The services of `rig.gateway` had a backlog of 5, and now have 256.
