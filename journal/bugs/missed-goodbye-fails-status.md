# `homing status` failed for ten minutes after a drain that one balancer had missed

**Found by** an earlier test, and listed among the known issues with no case.

**How it showed.** One balancer was paused and cut off while another drained. `homing status` then called the drained one missing, and exited with 1.

**Cause.** The command joins every balancer's list. One that has heard a goodbye leaves that balancer out, just as one that never knew it does, so the stale account was the only one.

**Fix.** For each silent balancer, the command asks the others for its goodbye. The latest word stands, so a goodbye from an earlier life hides no crash.
Putting drained balancers into the lists would need no new request, but the commands of 0.3.0 would take them for members.

**What failed.** The first fix took each balancer's time of hearing for the time of sending. The case then failed once in a full run: a heartbeat had reached the paused balancer's socket before the cut, and was read just after the goodbye.
A message counts only while its stamp is under 3 s old, so a goodbye now outweighs any word that was heard up to 3 s after it. So a balancer that drains, restarts and crashes within 3 s counts as drained, if another missed that whole life.

**Tests.** The case of this name, and `queued-heartbeat-passes-a-goodbye`, which forces that race.

**Cost.** A balancer of 0.3.0 ignores the request. While one runs and another is missing, the commands that list the fleet take 2 s longer.

**An independent reading.** The second fix is sound, and the older case is as strict as before. By the code, the blind window is up to 6 s if the balancer that holds the goodbye was itself paused when it came.
