# One backend's stall makes every backend announce its arrivals again

**Found by** the independent test of the fix for events.

**Kind:** regression, in which lateness makes more traffic. **It takes** a stall of a second or two.

**Steps and result.** A backend with no phone stalls for 2 s, three times. Another backend repeated its 5 arrivals each time, though NATS lost nothing. Each repeat counts as recent at the next stall, so the number only grows. a895c637 passes.

**Cause.** A heartbeat that was *sent* late looked like one that followed a lost one.

**Fix.** Each heartbeat says when the one before it was sent. Those of a895c637 do not, and are still judged by their times.

**Cost.** About 9 bytes in each heartbeat. A route that breaks and mends within a stall of the only backend beyond it is noticed by that backend alone.

**Test.** `faults/run late-backend-makes-all-announce-again`, and `a_lost_heartbeat_is_a_gap_and_a_late_one_is_none`.
