# While the store was down, a new backend on an old copy gave receipts

Status: fixed

The independent test of the store found it. One delivery got a second receipt, and another's photo was lost.

**Cause.** A founder counted as alone if its store had the ailing backends' marks, which any copy made since their start has.

**Fix.** An ailing backend announces its last step. Beside it, only a backend that last used the same location may found, so a new machine waits for
the store or for `photos create`.

**Tests.** See `no_receipt_is_false_and_the_right_store_is_always_taken_again`.
