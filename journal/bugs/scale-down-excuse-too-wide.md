# The simulator excused a missing close after a scale-down more widely than the promises do

Status: fixed

An independent reader of the checks found it. P2 sets no limit while half of the fleet is lost, and drained nodes do not count as lost. The checker counted them again for good if any balancer later lost its disk,
or, on real processes, restarted at all. It also did so if any node had any fault at the moment of the goodbye. The known issue covers only a loss within 12 s of a drain.

**Fix.** A node that has drained counts as lost only if it was itself paused or cut off as it ended, so that it said no goodbye (`has_drained` in `homing-sim/src/check/faults.rs`).
The known issue got no excuse, since no run needed one.

**What then failed.** With no excuse at all, 1 of the 10,000 plain seeds from 1000 failed. In seed 5979, one of two balancers is stopped while it is cut off, one backend drains and the other is killed.
The last balancer has lost a peer in silence and no other node answers it, which is [a known issue](lone-balancer-trusts-no-closed-port.md). That is the excuse that stays.

With it, none of those seeds fails. Nor does any seed that draws a scale-down among 20,000 dense ones from 100000 (1,439) and 40,000 plain ones from 200000 (2,898).
In 288 written scenarios, balancers restarted with kept, empty or old disks, 4 or 20 s after a scale-down, and a backend was then cut off. P2 was put to the test in 69 of them, and kept.

**Tests.** `p2_is_not_excused_after_a_scale_down_by_a_balancer_that_restarts` replaces the test that demanded the excuse. `p2_counts_a_stopped_node_as_lost_only_if_it_was_silent_itself` is new.
