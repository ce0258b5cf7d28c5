# An update that `recv` hands over is `read` while the app is still inside that call

Status: open

It is what remains of [an earlier bug](read-but-the-app-was-killed.md). With the calling thread stalled for 3 s inside `recv`, the dispatcher got `read` before the app had the update.

**Cause.** The library believes an app that has lived for 200 ms since the hand-over (`homing-courier/src/client/updates.rs`). With one call it cannot tell a stalled app from a busy one.
An app that uses `peek` and `confirm` is not affected.

**Test.** `faults/run read-while-the-app-stalls` shows it. No case shows a call that Kotlin cancels, which has the same cause.
