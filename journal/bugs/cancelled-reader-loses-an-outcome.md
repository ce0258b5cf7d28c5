# In Kotlin, cancelling the reader of outcomes before `shutdown()` lost a receipt or a refusal

Status: fixed

The independent test of the clients found it. In 35 of 40 rounds that cancelled the reader of a backlog and opened the folder again, one outcome was never reported.
Where it was a conflict, the refused photo was deleted too.

**Cause.** Rust deleted the outcome's file, and Kotlin then saw the cancellation and kept the result in that `Courier`'s memory alone. `nextUpdate` had the same fault, and dispatch was told `read`.

**Fix.** What the folder keeps is never held in Kotlin's memory. `nextPhotoOutcome` and `nextUpdate` take their result in the poll that ends them, and then return it even if they have just been cancelled.
A call that throws has taken nothing. Outcomes also have a peek and a confirm now, as updates have, and the manual uses them.

**What cannot be closed.** `withTimeout`, `withContext` and `async` drop a value on its way out of them. A block that drops its value and one whose code has used the value look the same to the library,
as in [an app that stalls](read-while-the-app-stalls.md). The peeks are safe in such blocks. The case `cancelled-call-loses-an-outcome` shows the loss.

**What failed.** The first fix made both calls a peek, confirmed it later, and [guessed whether a block had dropped the result](kotlin-guesses-at-dropped-results.md).

**Tests.** `checkCancelledOutcomes` in `crates/homing-mobile/e2e/Phone.kt`, and `an_outcome_that_is_peeked_at_stays_in_the_folder_until_it_is_confirmed` in the courier.
