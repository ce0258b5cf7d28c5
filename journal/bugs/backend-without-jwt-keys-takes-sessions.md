# A backend that is unready for lack of JWT keys is still given new sessions, and turns each away

**Found by** the independent test of the fleet.

**Kind:** broken promise. **It takes** an ordinary fault.

Promises: a backend that has no keys "is unready" (courier.md). One whose application "cannot do all of its job... gets no new sessions while another is ready" (fleet.md).

Steps: one backend has the keys. Start a second with an empty disk while it cannot fetch them. Twenty phones dial with JWTs.

Expected none to reach it. Its `/ready` fails, but `homing status` shows it as `ready`, and it was given 17 to 32 sessions. Each such phone had to dial again. The slowest first ping took 0.6, 4.8 and 12.2 s in the three runs, against about 0.01 s in a control.

It showed in 3 of 3 runs. The control, whose second backend has the keys: 0 of 3.

Cause: `has_keys` reaches only the admin endpoint (`homing-cli/src/node/courier.rs:128`). Balancers place sessions by heartbeats, which know nothing of it.

Elsewhere, untested: since it stays empty, placement favours it up to four times, and after a minute the sound backends should send it their idle sessions.

**Fix.** `Courier::has_keys` now decides both `/ready` and whether the backend is impaired.

**Tests.** The case of this name.

**Cost.** None.
