# A slow standby path takes over just before a slower new path answers

Status: fixed

A sweep of fresh seeds found it, in dense 902064787. After a hard move onto a path of 690 ms, a standby of 550 ms answered first and took over. The backend never sent data on the new path within P8's bound.

**Cause.** A standby took over as soon as it answered, though a path that has never been timed may only be slow. [Earlier networks](move-to-a-slow-path-is-late.md) already waited for that.

**Fix.** A standby with a round trip of 400 ms or more gives such a path 900 ms. A quicker one still takes over at once, since its answer comes within the bound.

**Test.** `a_slow_standby_does_not_take_over_from_a_new_path_that_is_a_little_slower` in homing-quic.

**Cost.** After a hard move onto a dead network, a slow standby takes over up to about 0.6 s later.
