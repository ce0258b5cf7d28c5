# A backend that hangs swallows its share of requests, and retries can fill NATS

Status: fixed

The fault tests and the benchmark of dispatch found these. Neither gives a wrong answer, and a retry with a sequence is safe.

**Cause.** NATS gives each request to one member of a queue group, and only the server can drop a member. A request is in the hung backend's socket before anyone can know of the hang, and no other backend has a copy.
Retries wait inside NATS, before any backend sees them.

**What was tried.** Short server pings did not drop the backend sooner, since NATS 2.9 counts what it sends as a sign of life. Refusing requests brings their retries sooner.
[The design](../dispatch.md) has both. A second queue group would give each request to two backends, which would show an update without a sequence twice.

**Test.** `faults/run hung-backend-swallows-requests` shows the first. It once passed on a loaded machine, because SIGSTOP stops a process only when the thread that takes it gets a core.
With that thread starved it passed 4 of 4 times. It now waits until the backend has stopped, and then fails 4 of 4.

**Why no backend can answer them.** Another backend would need its own copy of the request, and could not know whether the hung one had acted on it, or will when it wakes. So it could only say `unknown`,
which is what no answer already means. Every request would cost NATS twice as much, to shorten a timeout that the dispatcher chooses.

**A rescue was considered.** The others could join a second queue group while one backend is silent. That misses every request of the first seconds, which is when a dispatcher's own retry covers it anyway.
It would also put two copies of each request in the fleet, so neither could answer `offline` or `backed-up`, which promise that the try sent nothing.

**Since then.** Another backend now [fills the hung one's socket](../hung-backends.md), so NATS drops it in about 6 s. Requests before that still get no answer. The case now asks after 15 s, and passes.
