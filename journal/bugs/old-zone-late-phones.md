# A zone that started behind a cut trusted its old count after 12 s, and ended living sessions

Status: fixed

The independent test of [the fleet's remembered size](../size-of-the-fleet.md) found it, on real processes. Release 0.2 did not have it. A zone was down while the fleet grew from 3 nodes to 8.
It started before its link was up, and its first phones came 15 s later. It condemned the five living backends, and all their sessions ended at the heal.

**Cause.** The balancer heard 2 of the remembered 3. After 12 s it took itself to know the fleet, with no witness, and the workers that phones' IDs named lost their votes.

**Fix.** Time alone does not make a count from state files good. Until it has a recent count or accounts for every balancer, a balancer tells no count as its own,
and gives no verdict on the silence of a worker that it has never heard. Two such balancers therefore cannot vouch for each other.

**Test.** `a_zone_with_an_old_count_condemns_nobody_however_late_its_phones_come`.

**Cost.** The survivors of a fleet see the same, if no balancer has run for 12 s and one stays silent. Phones of a backend that vanished before they started get no close until that balancer is back.
