# An endpoint that briefly led to an empty bucket lost every new photo

Status: fixed

The independent test of the store found it. It got 16 false receipts in 4 s.

**Cause.** A bucket's receipt rested on a look that was up to 2 s old.

**Fix.** A step, which is a copy of the last one, comes between each write and its answer. A write that was under way when a step failed is not
answered either. An address that changes its store between those two requests, and at no other time that a backend notices, cannot be seen. [The
proof](../proving-a-shared-store.md#evidence-in-place-of-a-vote) has the design and its cost.

**Tests.** See `no_receipt_is_false_and_the_right_store_is_always_taken_again`.
