# A fleet that starts again without a balancer, and with new backends, has no majority

Status: open

It is what remains of [an earlier bug](stale-count-doubles.md). One balancer of two started again, with three new backends in place of the old three. It refused to rotate the key.

**Cause.** The smaller side of a cut [sees the same when it grows](both-sides-grow.md). `homing forget-absent` says that the old nodes are gone.

**Test.** `faults/run new-backends-get-no-majority` shows it.
