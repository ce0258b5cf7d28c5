# A fleet that started afresh accepted a wrong store

Status: fixed

The audit found it by reading, and an independent test then showed 416 receipts with no photo.

**Cause.** A step was left only each minute, a change of location dropped the note, and one backend with no memory witnessed the rest.

**Fix.** Every receipt has a step, the note holds wherever the store is, and a founder checks the steps of all the others, which announce them even if
they cannot reach a store. Balancers keep the latest step that they were told in their state files, so backends that have all lost their state are still held to it.
[The proof](../proving-a-shared-store.md#evidence-in-place-of-a-vote) has the design and its cost. The balancers' memory adds one note to a heartbeat, and a write of the state file each second while photos arrive.

**What is left cannot be fixed.** It needs every node that is heard, backend or balancer, to have lost its state. A balancer loses its last second in a crash.
Those nodes then hold what a new fleet holds, and the wrong store is one that was created and perhaps used. A fleet with no lasting disks sees exactly that on its own store
at each cold start, and must serve.

**Tests.** See `no_receipt_is_false_and_the_right_store_is_always_taken_again` and
`a_fleet_that_starts_afresh_on_another_store_waits_until_that_is_accepted`.
`two_groups_that_began_on_different_stores_both_stop_until_one_is_accepted` shows what is left.
`the_balancers_remember_the_store_of_backends_that_have_all_lost_their_disks` and `faults/run a-fresh-fleet-accepts-a-wrong-store restarted-balancer-forgets-the-store` show the balancers' part,
and `faults/run no-node-remembers-the-store` shows what is left on real processes.

**Since [the ledger](../receipts-by-ledger.md).** The proof assumed that no record lies outside the store. The ledger is one, and for a folder with its own ledger `ledger.id` is. `no-node-remembers-the-store` passes.
