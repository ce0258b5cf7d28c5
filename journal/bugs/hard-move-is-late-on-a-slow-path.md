# A hard move on a slow path is late

**Found by** a sweep of the simulator: 100,000 plain seeds from 2300000000, and 100,000 dense ones from 2200100000. One of each failed. The 4,000 dense seeds from 2200000000 passed.

**How it showed.** At plain seed 2300054286 and dense seed 2200158541, a phone's data came later than P8 allows after a hard move, at round trips of 489 and 582 ms. In both the echo came on a later session. Both seeds break P8 at a895c637 too.

**Cause.** In both, the backend had been cut off or paused for 8 s, and the phone had made over ten hard moves with no answer from it. At the last move the session sent nothing until a handshake had been answered there, which cost one round trip.
That is what `keeps_last_ids` asks of a session that is down to its last IDs. No fix has been tried.

**Open.** Each seed is an expected failure in the simulator's `tests/seeds.rs`.
