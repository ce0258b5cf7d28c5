# An update that `recv` handed over was `read` while the app was still inside that call

Status: fixed

It is what remained of [an earlier bug](read-but-the-app-was-killed.md). With the calling thread stalled for 3 s inside `recv`, the dispatcher got `read` before the app had the update.

**Cause.** The library believes an app that has lived for 200 ms since the hand-over. That time began when `recv` woke the client's task, and a wake-up is just where a thread loses its turn.

**Fix.** The time begins with a store to memory, after which `recv` has nothing left to do but return.

**Test.** `faults/run read-while-the-app-stalls`.

**What is left.** What happens after the library has returned is beyond its sight. A Kotlin block that is cancelled [can drop a result](kotlin-guesses-at-dropped-results.md), and any app can stall before it uses one.
`faults/run cancelled-call-loses-an-update` shows the first, through the calls that Kotlin gets.

**Why one call cannot do better.** An app that has shown the update and makes no further call, and one that lost it and makes no further call, do the same things to the library.
Release 0.2 promises `read` for the first, and the second must not get it. So it takes a second call, which `peek` and `confirm` are.

**Later.** The timer is gone: [only the app says so](../only-the-app-says-read.md), by `confirm` or its next call. Kotlin has only the peeks. Both cases pass.
