# A `create` that is run again gives receipts to writes that never had one

Status: fixed

**Found by** a model's reading of the store's commands.

**Promise.** Each command can be killed and run again.

**How it showed.** A crash had left a write with no receipt. `create` was stopped as it accepted a copy of the store, and the next run gave that write a receipt. The driver's next photo of the delivery was refused. Giving up a move did the same.

**Cause.** The ledger did not record why it was closed, so `create` took every closed one for a ledger that might have lost receipts.

**Fix.** Before a sound ledger is closed for a label or a move, it bars a key that names its epochs. Every recovery closes it in a new epoch. So a closed ledger that has this bar only needs a label. At first a move into PostgreSQL that was run again did not read that bar, as a later test of the fix found.

**Test.** `killed-create-gives-an-orphan-a-receipt` and `cut-move-gives-an-orphan-a-receipt`, in which a constraint fails a step in place of a kill, and `a_move_that_is_given_up_gives_no_orphan_a_receipt` in homing-store.
