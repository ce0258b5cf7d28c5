# A path's first acknowledgement, if it was over 8 s late, counted as an endless round trip

Status: fixed

The simulator found it at dense seeds 991003215 and 991007529. A debug build panicked with an overflow in the congestion control. A release build went on with the wrong figure, and broke no promise there.

**Cause.** The estimate ignores a first sample of over 8 s, so the path stayed unmeasured, and its least round trip was still `u64::MAX`. `Recovery::sample_rtt` used that as a floor for the sample that it passed on.

**Fix.** While the path is unmeasured, the congestion control gets the same guess that the timers use.

**Test.** Both seeds are in `seeds_that_once_found_faults_pass` in `homing-sim`.
