# In Kotlin, cancelling the reader of outcomes before `shutdown()` lost a receipt or a refusal

Status: fixed

The independent test of the clients found it. In 35 of 40 rounds that cancelled the reader of a backlog and opened the folder again, one outcome was never reported.
Where it was a conflict, the refused photo was deleted too.

**Cause.** Rust deleted the outcome's file, and Kotlin then saw the cancellation and kept the result in that `Courier`'s memory alone. `nextUpdate` had the same fault, and dispatch was told `read`.

**Fix.** What the folder keeps leaves it only when it is confirmed. Outcomes now have a peek and a confirm, as updates have, and the manual uses them.
Kotlin's `nextPhotoOutcome` and `nextUpdate` are a peek, so a cancelled one takes nothing. Their confirmation follows at the next call, at a shutdown, or 200 ms later.

The same delay serves against `withTimeout`, `withContext` and `async`, which drop a value on its way out of them. If such a block has been cancelled by then, the result is in doubt.
An outcome then comes again, an update gets `unknown`, and a stream refuses further reads. Until now only `read` was guarded, and only against a timeout directly around it.

**What cannot be closed.** A block that drops its value and one whose code has used the value look the same to the library. So doubt must cost a repeat or a loss, and it must end at some time.
A result that waits over 200 ms for its dispatcher and is then dropped is still lost, as in [an app that stalls](read-while-the-app-stalls.md). A dropped stream from `acceptStream` is reset when it is released.

**Cost.** An outcome from Kotlin's `nextPhotoOutcome` can come twice, if the app is killed or its block is cancelled before its next call and within 200 ms.
A stream whose reading block was cancelled between two calls throws `InvalidInput`, though the app may have had the bytes. An update that a cancelled `nextUpdate` had reached stays `unknown` if the app then ends.

**What was rejected.** Confirming before the call returns puts a write to the disk after the last look at the cancellation. Giving a result back to Rust comes too late if `shutdown()` has freed the folder.

**Tests.** `checkCancelledOutcomes` and `checkDroppedReads` in `crates/homing-mobile/e2e/Phone.kt`. In the courier, `an_outcome_that_is_peeked_at_stays_in_the_folder_until_it_is_confirmed`
and `an_update_in_doubt_is_neither_called_read_nor_shown_again`.
