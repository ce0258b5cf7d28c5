# A photo that a restored ledger had refused got the receipt in `recover`

Status: fixed

`bucket-and-ledger-are-restored` found it, in one run of several. The delivery's first photo was lost with the bucket's last state, and its repeat was then refused as a conflict.

**Cause.** A backend that had yet to notice the restore wrote a rival, and the closed ledger refused the claim. That counted as an unknown outcome, so the bytes stayed, and `recover` gives a receipt to any delivery that has bytes and no row.

**Fix.** A refusal for a closed ledger or a wrong label is certain, so the backend bars the key and deletes the bytes, as after a conflict.

**What is left.** An orphan whose backend died before its claim can still get a receipt in `recover`, [if it has no rival](../reconciling-copies.md). Nothing in the store tells it from a photo whose receipt was lost.

**Test.** `a_photo_that_a_closed_ledger_refuses_leaves_nothing_for_a_recovery_to_find`.
