# A restarted balancer found a majority by an old count of the fleet, and ended living sessions

Status: fixed

The independent review of [the fleet's remembered size](../size-of-the-fleet.md) found it, on real processes. Release 0.2 did not have it. In a zone that was cut off, a
backend was added and the balancer restarted. It heard 3 of 6 nodes, took that for 3 of 5, and condemned the rest. A zone that had been down while the fleet grew did the same.

**Cause.** New nodes raised the votes heard and not the total. Any remembered size, however old, stopped the workers that phones' IDs name from counting.

**Fix.** A worker says whether a count has included it, and those that none has add to the total, as new balancers do. Phones' IDs count until some node
tells of a count from the last 12 s.

**Test.** `nodes_that_are_added_on_the_small_side_of_a_cut_make_no_majority_of_the_old_count`, and `a_zone_that_was_down_while_the_fleet_grew_condemns_nobody_by_its_old_count`.

**Cost.** A backend that loses its disk while no balancer knows the fleet is taken for a new one, so a bare majority may then wait.

**See also** [a zone whose phones come late](old-zone-late-phones.md), and [a cut in which both sides grow](both-sides-grow.md), which is open.
