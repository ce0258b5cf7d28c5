# A backend that has lost NATS keeps its shards, so other backends' drivers get no updates for 33 s

**Found by** the independent test of the fix for events.

**Kind:** regression, with no false answer. **It takes** an ordinary fault.

**Steps and result.** One of two backends, with no phone, is cut from NATS while a program watches `homing.>`. After 25 s, 6 of the other's 12 drivers still got no update, however often it was retried. a895c637 passes.

**Cause.** A late backend kept its shards until its lease lapsed or NATS said that nobody listens. This one renews its lease, and NATS never says so while any subscription matches.

**Fix.** It also loses them once its lease says that it has no connection, which takes about 7 s. Mere lateness still moves nothing.

**Elsewhere.** A backend whose server was cut from its cluster still kept them for 33 s, since it had a connection. NATS gives up a slow route after about 6 s, so a longer silence is no longer lateness.
Any backend now loses its shards 8 s after its last heartbeat. 0.3.0 took 3.5 s, and so moved them whenever NATS was slow.

**Tests.** `faults/run backend-without-nats-keeps-its-shards backend-beyond-a-cut-keeps-its-shards`.
