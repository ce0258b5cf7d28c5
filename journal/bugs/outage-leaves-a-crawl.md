# After a long outage, a session sends one packet every 2 s for minutes

Status: fixed

The independent reading of the checks found it, in dense seed 720035117, whose photo was never confirmed. When a fleet's only balancer was paused for 25 s in the middle of
uploads, 43 of 160 photos were unfinished 40 s after it woke. Release 0.2 left 42. The phone's pings fell behind too.

**Cause.** After three probe timeouts the congestion controller starts afresh, at the first acknowledgement. The new one was then given the outage's own packets. A round trip of 24 s
set its rate to the least, 600 bytes a second, and their losses forbade it to grow. Losses are forgotten by the packet, so at that rate they lasted for minutes. The rate was also remembered for the next path.

**Fix.** The new controller hears nothing of packets that were sent before it began (`homing-quic/src/recovery/mod.rs`). They are still sent again, and still time the probe timeout.

**Test.** `photos_regain_their_pace_after_a_long_outage` in `homing-sim`.

**Cost.** A session is 8 bytes larger, and an acknowledged packet costs one more comparison. A link whose queue is long enough for three timeouts gives its warning one round trip later.

**Not changed.** At the least rate, the pacer's own wait passes for idleness, which keeps losses from being settled. No seed has shown another way to that rate with so many losses.
