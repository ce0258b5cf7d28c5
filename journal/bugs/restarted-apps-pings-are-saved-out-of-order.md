# If an app restarts while the stream is away, the stream keeps its newer pings before its older ones

**Found by** the independent test of dispatch.

**Kind:** wrong answer. **It takes** several faults.

**Promise.** docs/events.md: "A stream keeps each driver's pings in order". The fault model has both an absent NATS and an app that is "killed at any instant".

**Steps.** Two backends run. The stream's server is killed. Ann's app sends pings 1 to 10 and is killed. It starts on the same folder 1.5 s later, reaches the other backend, and sends 11 to 13. The server starts again.

**Expected:** 1 to 13. **Got:** 11, 12, 13, 1, 2, … 10. The stream's last message for Ann is an old position.

**How often.** 5 of 5 on NATS 2.15, each at the first try. It takes the second backend's retry to come first. The control, with no outage, 0 of 3.

**Cause.** Each backend orders only its own line of a driver's pings (crates/homing-dispatch/src/events/queue.rs:413). Across backends, order rests on the phone sending all its unsettled pings again, which a new run cannot do. The first backend goes on publishing the dead run's pings (events/mod.rs:290).

**Elsewhere.** A backend that is paused or cut from NATS while the app restarts should do the same with a healthy stream. That was not run.

**The first fix** had each backend name, with each heartbeat, the drivers who had left pings with it. Their new backends waited for as long as it said so.
That word came too late if the stream had just returned, and it stopped when the first backend was paused. An independent reader found the first of those.

**Fix.** The pings move, so that nobody waits for another's stream. A backend that takes a run's first ping holds that run, and asks every backend for copies of the driver's unsaved pings.
It queues those that came before the run, and then the run's own. Both backends publish the earlier ones in order and under the same IDs, so the stream keeps one of each.
A roll call follows the question, so a backend of 0.3.0 answers too, though with no pings. A backend is waited for until NATS drops it or it has been silent for 8 s.
A run that had had another session at first waited only 400 ms, which [broke the order](restarted-apps-pings-pass-older-ones.md).

Having the phone keep its pings in its folder would have covered every pause. But a run of the next day would send old positions again, after the stream had forgotten their IDs.

**Still open** if the first backend is already silent when the app restarts, and stays so until it is given up, or if it is of 0.3.0. The second backend has heard the same as if the first had died, and must then go on.
The first could keep the order when it wakes only by dropping its pings, which no phone has any more. `app-restarts-during-a-long-pause` shows it.

**Cost.** With a stream of pings, each run's first is published up to 100 ms later, or 5 ms for each backend. It is saved up to 8 s later beside a backend that has just fallen silent, and subscribers then get a copy after 600 ms.
Each backend hears at most 200 such questions a second.

**Tests.** `restarted-apps-pings-are-saved-out-of-order`, `paused-backends-pings-are-saved-out-of-order`, `app-restarts-as-its-stream-returns`, `app-restarts-during-a-short-pause` and `app-restarts-while-nats-is-away`.

**An independent reading.** The argument about a long pause holds for the second backend. For the first it shows a choice between order and unconfirmed pings, and not that order is impossible.
The fix [failed on a crowded backend](crowded-backend-drops-a-restarted-apps-pings.md). A backend whose drain ends while it holds a run leaves those pings to their phone, and omits them from the count that it logs.
While a program watches `homing.>`, a backend that stops in good order delays new runs too, by about 3 s.
