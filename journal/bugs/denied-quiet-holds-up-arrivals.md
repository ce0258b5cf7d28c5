# If NATS denies `homing.quiet.*`, a driver who has once been silent has no more arrivals announced by that backend

**Found by** the independent test of dispatch.

**Kind:** broken promise. **It takes** an ordinary fault.

**Promise.** docs/events.md: "NATS denies a subject. Its events wait until you grant the right". Here the events of allowed subjects wait too. `quiet` is new in this release, so permissions that list the earlier subjects lack it.

**Steps.** The backends' user may publish everything but `homing.quiet.*`. Ann's app is killed, and an update for her is `unknown`. The app starts again, and has a ping confirmed.

**Expected:** `homing.arrived.ann`. **Got:** none in 30 s. A dispatcher that pushes on arrival, as examples/dispatcher.py does, gives her no route.

**How often.** 5 of 5 on NATS 2.15. The control, with every right, 0 of 3.

**Cause.** `Quiet` shares a line with arrivals and departures (crates/homing-dispatch/src/events/message.rs:60). A denied event stays first in its line, and gives those behind it no early copy (events/queue.rs:276-279 and 344).

**Elsewhere.** Departures wait likewise. The waiting events count against the 64 MiB past which the backend turns every new session away.

**Fix.** Silences are a class of their own, with their own lines and room.

**Cost.** A backend may hold 16 MiB more.

**Test.** `faults/run denied-quiet-holds-up-arrivals`.
