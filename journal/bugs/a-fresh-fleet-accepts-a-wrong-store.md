# A fleet that started afresh accepted a wrong store

Status: partly fixed

The audit found it by reading, and an independent test then showed 416 receipts with no photo.

**Cause.** A step was left only each minute, a change of location dropped the note, and one backend with no memory witnessed the rest.

**Fix.** Every receipt has a step, the note holds wherever the store is, and a founder checks the steps of all the others, which announce them even if
they cannot reach a store. What is left is a backend with a lost or old state directory that starts while no better-informed one runs. It gives
receipts until it hears of one, and then both stop. [The proof](../proving-a-shared-store.md#evidence-in-place-of-a-vote) has the design and its cost.
It also says why that case cannot be told from a first start.

**Tests.** See `no_receipt_is_false_and_the_right_store_is_always_taken_again` and
`a_fleet_that_starts_afresh_on_another_store_waits_until_that_is_accepted`.
`two_groups_that_began_on_different_stores_both_stop_until_one_is_accepted` shows what is left.
