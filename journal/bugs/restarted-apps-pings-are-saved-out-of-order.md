# If an app restarts while the stream is away, the stream keeps its newer pings before its older ones

**Found by** the independent test of dispatch.

**Kind:** wrong answer. **It takes** several faults.

**Promise.** docs/events.md: "A stream keeps each driver's pings in order". The fault model has both an absent NATS and an app that is "killed at any instant".

**Steps.** Two backends run. The stream's server is killed. Ann's app sends pings 1 to 10 and is killed. It starts on the same folder 1.5 s later, reaches the other backend, and sends 11 to 13. The server starts again.

**Expected:** 1 to 13. **Got:** 11, 12, 13, 1, 2, … 10. The stream's last message for Ann is an old position.

**How often.** 5 of 5 on NATS 2.15, each at the first try. It takes the second backend's retry to come first. The control, with no outage, 0 of 3.

**Cause.** Each backend orders only its own line of a driver's pings (crates/homing-dispatch/src/events/queue.rs:413). Across backends, order rests on the phone sending all its unsettled pings again, which a new run cannot do. The first backend goes on publishing the dead run's pings (events/mod.rs:290).

**Elsewhere.** A backend that is paused or cut from NATS while the app restarts should do the same with a healthy stream. That was not run.

**Fix.** With each heartbeat, a backend names the drivers who have moved on while their pings wait with it. The keeper tells their other backends, which show later runs' pings to subscribers and save them only afterwards. Dropping the dead run's pings would have been simpler, but an app of 0.2 has been told that they arrived.

**Still open** if the first backend is paused or cut from NATS, or if the stream returns within a heartbeat of the new session. For the first, the second backend cannot tell a pause from a death, and must not wait for the dead. The expected failure `paused-backends-pings-are-saved-out-of-order` shows it.

**Cost.** Such a driver's pings are saved up to 6 s later. In an outage, a backend sends up to 2,000 names with each heartbeat.

**Test.** `faults/run restarted-apps-pings-are-saved-out-of-order`.

**The independent reader's verdict.** The argument holds for a pause that outlasts the lease, and is no proof for a shorter one. The disorder also comes if the app starts up to 3 s *after* the stream returns, which the expected failure `app-restarts-as-its-stream-returns` shows, as it does on a895c637.
