# A backend that returned with its disk stood in for one beyond a cut, and half of the fleet gave verdicts

Status: fixed

**Since the redesign.** No node counts the fleet any more. With [the stated quorum](../quorum.md), backends have no votes. What follows describes the design before it.

The simulator found it at plain seed 920116585. A cut left three nodes on each side. On one side the backend was killed, so the count fell to five, and both balancers restarted.
When the backend returned, that side took itself for three of five, and condemned a living backend of the other.

**Cause.** A restarted balancer knows only the size of the count, and takes a worker's word that the count includes it. The worker went by its state file, which held an earlier count.
The balancer's own list of counted workers, from an old disk, was also trusted for any count that was no larger.

**Fix.** A worker that hears of a recent count stops calling itself counted until a balancer that knows the fleet has counted it again, and one that is starting is not believed (`homing-fleet/src/worker/control.rs`, `balancer/floor.rs`).
Each node also passes on a digest of the workers in its last count. While any worker has had a recent count, a disk is believed only if its digest is the same.
With no recent count, a balancer's own list decides, if it is of the same size and left no absent node out.

**What is left.** After a full stop, nothing says which of the disks is the latest. If the balancer's own is empty or old, a backend that had been replaced can still stand in for its successor.
That side judges only the backends that it has heard since it started, so one of those must then cross the cut.

**Rejected.** Taking every backend that had missed the recent count for a newcomer. Backends that had only restarted would be counted twice, which leaves a small fleet with a lost balancer no majority.
Doing so whenever disks differ would have that effect after any stop in which backends drained in turn.

**Test.** `faults/run returning-backend-stands-in`, the seed, `a_backend_that_missed_a_recent_count_stands_in_for_no_other` and `a_backend_that_a_balancers_own_count_leaves_out_stands_in_for_no_other`.
The opposite is `backends_that_restart_beside_one_that_saw_the_same_count_are_not_counted_twice`. `faults/run old-count-stands-in-after-a-full-stop` shows what is left.

**Cost.** If a backend and a balancer both restart without their counts, the fleet may be taken for one node larger than it is. That matters only while another balancer is lost.
