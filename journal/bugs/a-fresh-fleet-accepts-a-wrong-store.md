# A fleet that started afresh accepted a wrong store

Status: partly fixed

The audit found it by reading, and an independent test then showed 416 receipts with no photo.

**Cause.** A step was left only each minute, a change of location dropped the note, and one backend with no memory witnessed the rest.

**Fix.** Every receipt has a step, the note holds wherever the store is, and a founder checks the steps of all the others, which announce them even if
they cannot reach a store. Balancers remember the latest step that they were told, so backends that have all lost their state are still held to it.
[The proof](../proving-a-shared-store.md#evidence-in-place-of-a-vote) has the design and its cost. The balancers' memory adds one note to a heartbeat.

**What is left cannot be fixed.** It needs every backend that is heard to have lost its state, and every balancer that is heard to have restarted since the last step was told.
Those nodes then hold what a new fleet holds, and the wrong store is one that was created and perhaps used. A fleet with no lasting disks sees exactly that on its own store
at each cold start, and must serve. Keeping the step on the balancers' disks would narrow this to the loss of those disks too, and was not built.

**Tests.** See `no_receipt_is_false_and_the_right_store_is_always_taken_again` and
`a_fleet_that_starts_afresh_on_another_store_waits_until_that_is_accepted`.
`two_groups_that_began_on_different_stores_both_stop_until_one_is_accepted` shows what is left.
`the_balancers_remember_the_store_of_backends_that_have_all_lost_their_disks` and `faults/run a-fresh-fleet-accepts-a-wrong-store` show the balancers' part,
and `faults/run no-node-remembers-the-store` shows what is left on real processes.
