# A balancer with an empty disk trusted itself beside a backend with a state file of release 0.2

Status: fixed

The independent test of the fleet's latest fixes found it, in five runs of five. During a cut, a balancer was upgraded with an empty disk, beside such a backend.
It reset living sessions beyond the cut, where a balancer ran that it did not list. Release 0.2 does the same.

**Cause.** Any node's older state file counted as a memory of the fleet, and so did a running node of that release. Neither tells a balancer whom it does not hear.

**Fix.** A balancer [judges only the incarnations that its side has heard](../whom-a-new-balancer-judges.md). Only its own older file stands in for that, since it names the other balancers.

**Test.** `a_fleet_that_starts_from_version_1_state_files_resets_a_lost_backends_phones`. Its half with empty disks used to demand the verdict, on just the packets that this bug gives. It now forbids it, and demands it after `homing forget-absent`.

**Cost.** If every balancer is upgraded at once with an empty disk while a backend is lost, that backend's stock phones get no close until `homing forget-absent` is run.
