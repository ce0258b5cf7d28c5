# A crowded backend saves a restarted app's pings out of order

**Found by** the independent test of [the fix for restarted apps](restarted-apps-pings-are-saved-out-of-order.md).

**Kind:** wrong answer. **It takes** an app that restarts while the stream is away and the backends' queues are nearly full, as they soon are under load.

**Steps and result.** Ann leaves 12 pings of 20 kB with one backend, and sends the 13th to another, which has 15 MB of other drivers' pings. That one finds the stream first. The stream has 1, 2, 3, 13, 4 and so on.

**Cause.** The second backend dropped each copy that found no room, and then released the new run as if it had them all.

**Fix.** A run that lacks a copy stays held, and is asked about again after 3 s. That ends once there is room, or the first backend has saved its pings or is gone.

**Cost.** Until then, those copies cross NATS every 3 s.

**Test.** `faults/run app-restarts-onto-a-crowded-backend`.
