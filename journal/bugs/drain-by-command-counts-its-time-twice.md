# Without NATS, `homing drain` takes twice its time, and a repeat cannot find the backend

**Found by** an independent test, which saw each once. Both repeat with NATS paused and one phone connected.

**Twice the time.** The command goes to the workers, and the process learnt of it only when they had stopped. It then began a whole `backend.drain` for the events. After SIGTERM both waits began together.
A first SIGTERM in that second wait also counted as a second signal, and dropped the events.

**The repeat.** The workers answer the operator, so nothing did while the process waited for NATS. The first report said "silent". A worker that had stopped before its siblings kept its port and did not read it, which would give that.

**Fix.** The server notes when its drain began, and the process counts from then, whoever asked. A worker that has stopped answers operators until the process exits. It says nothing more to the fleet.

**What was weighed.** Keeping the workers `draining` until the events have gone would delay their goodbye, and with it the resets of phones that missed their close.

**Cost.** The tunnel's ports close at the exit, and not at the goodbye. So a balancer that misses the goodbye gets no closed port as proof while the backend waits for NATS.

**Tests.** `drain-by-command-counts-its-time-twice`, `repeated-drain-misses-a-draining-backend` and `first-signal-ends-a-drain-by-command`.
The first two now set `backend.drain_limit` to `backend.drain`, since [a departure is awaited until then](drain-drops-a-departure-while-nats-is-away.md).

**An independent reading** finds the two changed cases as strict as before. Their deadline is the same, and both fail on 83efc869. A backend that waited for NATS used no more than 4% of a core, stayed out of the fleet through a reload, a repeated command and a balancer's restart, and was announced `gone` after a second signal.
