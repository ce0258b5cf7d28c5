# After a power cut, backends with empty disks were counted twice, and no verdict came

Status: fixed

**Since the redesign.** No node counts the fleet any more. With [the stated quorum](../quorum.md), nothing is counted twice. What follows describes the design before it.

The independent test of the core found it. Release 0.2 did not have it. Every node restarted but one balancer, and the backends had no state. Six of seven nodes served, but a lost backend's phones got no close and the key did not rotate.

**Cause.** The balancers went by [the remembered size](../size-of-the-fleet.md), and added each backend that could not say that it had been counted. Each backend that was later replaced added one more.

**Fix.** A balancer's state file names the workers that it counted, and one at such an address is not new. Counted workers that it sees die come off the remembered size (`homing-fleet/src/balancer/floor.rs`).
It goes by the most that it has heard at one time, so a backend that takes its disk to a new address does not come off twice.

**What is left cannot be mended alone.** Backends that return with new addresses and empty disks are what [the smaller side of a cut](both-sides-grow.md) sees when it grows. So are any with empty disks, if the balancers have lost theirs too.
While a balancer also stays silent, that takes `homing forget-absent`.

**Test.** `backends_that_return_with_empty_disks_are_not_counted_twice`, and `backends_that_are_seen_to_die_leave_a_remembered_count`.

**Cost.** A balancer's state file grows by about 6 bytes a worker, and is rewritten when one comes or goes.
