# A slow failover shuffles the queue

The independent record of the whole site saw 484 of 2,349 items pass an earlier one, after outages of the ledger.

**Cause.** Every refusal sent its item to the back, since the phone could not tell an outage from an item that the store will never take.

**Fix.** The backend can tell, and now defers an item if the whole store or the ledger is in trouble. A deferred item keeps its place, and those behind it are deferred too.

**Not chosen.** [One order for items](../one-order-for-items.md) has the options.

**Cost.** In an outage of the bucket alone, a small item waits if a large one is ahead of it. Apps of earlier releases retry a deferred item, but still send it to the back.

**Test.** `faults/run slow-failover-shuffles-the-queue`, and the outages in `through_any_deaths_of_apps_and_backends_every_item_is_stored_whole_and_in_its_order`.
