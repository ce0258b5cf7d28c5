# A backend that returned with its disk stood in for one beyond a cut, and half of the fleet gave verdicts

Status: partly fixed

The simulator found it at plain seed 920116585. A cut left three nodes on each side. On one side the backend was killed, so the count fell to five, and both balancers restarted.
When the backend returned, that side took itself for three of five, and condemned a living backend of the other.

**Cause.** A restarted balancer knows only the size of the count, and takes a worker's word that the count includes it. The worker went by its state file, which held an earlier count.
The balancer's own list of counted workers, from an old disk, was also trusted for any count that was no larger.

**Fix.** A worker that hears of a recent count stops calling itself counted until a balancer that knows the fleet has counted it again, and one that is starting is not believed (`homing-fleet/src/worker/control.rs`, `balancer/floor.rs`).
A balancer's list holds only for a count of the same size.

**What is left.** Counts are told apart only by their size and age. A backend could still stand in if its disk's count is no larger than the present one, and either no node beside it has had a count for 12 s, or a balancer's old disk
lists it in a count of just the present size. That was found by reading the code, and no seed or case has shown it. A count that named its workers would close it.

**Test.** `faults/run returning-backend-stands-in`, and the seed.

**Cost.** If a backend and a balancer without its own count restart together, the fleet may be taken for one node larger than it is. That matters only while another balancer is lost.
