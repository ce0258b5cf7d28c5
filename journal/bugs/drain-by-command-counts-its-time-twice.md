# Without NATS, `homing drain` takes twice its time, and a repeat cannot find the backend

Status: open

**Found by** an independent test, which saw each once. Both repeat with NATS paused and one phone connected.

**Twice the time.** The command goes to the workers, and the process learns of it only when they have stopped (`Backend::dismissed`). `Backend::drain` then begins a whole `backend.drain` for the events. After SIGTERM both waits begin together.

**The repeat.** The workers answer the operator, so nothing does while the process waits for NATS. The case gets "no node is running". The first report said "silent", which did not repeat.

**Not tried.** One deadline for the whole drain, with workers that answer until the process exits, would mend both.

**Tests.** The cases `drain-by-command-counts-its-time-twice` and `repeated-drain-misses-a-draining-backend`, expected failures whose controls pass.
