# A backend's wrong clock puts a restarted app's pings out of order

**Found by** the independent test of [the fix for pings that were dated too early](woken-backend-dates-a-new-runs-pings-too-early.md), which caused it. It was never released.

**Kind:** wrong answer (E3). The stream's last position for the driver is an old one.

**How it showed.** The stream is away, and a backend's clock steps back 50 s. An app pings into that backend's pause of 2 s, and restarts onto another. The stream has 0, 99, 1, 2.
A clock that is steadily two minutes behind the fleet's did the same. With right clocks the order was kept.

**Cause.** A ping is not dated before its session began. The session's age came from two clocks: the ping's time is the wall clock's, and the session counts on from the fleet's time at its start. An age below zero was taken for zero.

**Fix.** Such an age counts as unknown, as if the session were gone.

**Test.** The case of this name.

**Cost.** None.

**What is left.** The two clocks are still mixed. A backend whose clock is over a minute ahead of the fleet's takes a new session for an old one, and so still dates a new run's pings from its pause.
With that clock two minutes ahead, `app-restarts-onto-a-backend-that-has-just-woken` put 5 drivers of 8 out of order in its one run. That is no case, since it rests on a ping that comes within 450 ms of the waking.
By the code, a clock that is behind by just under the session's age also hides a wait. The cure for both is to take the session's age from the monotonic clock.
