# `homing status` failed for ten minutes after a drain that one balancer had missed

**Found by** an earlier test, and listed among the known issues with no case.

**How it showed.** One balancer was paused and cut off while another drained. `homing status` then called the drained one missing, and exited with 1.

**Cause.** The command joins every balancer's list. One that has heard a goodbye leaves that balancer out, just as one that never knew it does, so the stale account was the only one.

**Fix.** For each silent balancer, the command asks the others for its goodbye. The latest word stands, so a goodbye from an earlier life hides no crash.
Putting drained balancers into the lists would need no new request, but the commands of 0.3.0 would take them for members.

**Test.** The case of this name.

**Cost.** A balancer of 0.3.0 ignores the request. While one runs and another is missing, the commands that list the fleet take 2 s longer.
