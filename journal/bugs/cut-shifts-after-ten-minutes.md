# When a cut shifts after ten minutes, the side that was the larger ends living sessions

Status: open

It is what remains of [an earlier bug](cut-shifts-without-restart.md). In the simulator, three nodes of seven were cut off, and a backend joined them after 640 s. Its sessions ended.

**Cause.** The votes of nodes that were given up in silence lapse after ten minutes, so three nodes of seven pass for three of four.

**Test.** `faults/run cut-shifts-after-ten-minutes` shows it.
