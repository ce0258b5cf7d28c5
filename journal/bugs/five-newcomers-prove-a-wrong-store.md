# Five new backends on a wrong store outvoted the true ones

Status: fixed

The independent test of the store found it. 99 of 100 deliveries got a second receipt.

**Cause.** A founder took one sample of four notes for the whole fleet, and proven backends then judged their store by a majority.

**Fix.** Every heartbeat brings the greatest note of each standing, nobody founds beside a proven backend, and the vote is gone. [The
proof](../proving-a-shared-store.md#evidence-in-place-of-a-vote) has the design and its cost.

**Tests.** See `newcomers_on_a_new_store_or_a_fresh_copy_take_over_only_when_the_operator_says_so`,
`no_receipt_is_false_and_the_right_store_is_always_taken_again` and
`every_heartbeat_brings_the_greatest_note_of_each_kind_and_sets_silent_backends_apart`.
