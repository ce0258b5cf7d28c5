# In Kotlin, a timeout around `read` silently cut bytes out of a stream

Status: fixed

The independent test of the clients found it. With `withTimeoutOrNull(5) { stream.read() }` in a loop, 8% of streams came back short, with a clean end.

**Cause.** UniFFI's Kotlin polls a call inside `suspendCancellableCoroutine`. If the coroutine is cancelled during the poll that takes the bytes, it frees the result unread,
and Rust is not told. `acceptStream`, `nextUpdate` and `nextPhotoOutcome` lost their results in the same way. Swift cannot cancel a call, and loses nothing.

**Fix.** `homing-bindgen` mends the Kotlin that it writes. A call that is ready always yields its result, and `read` and `acceptStream` keep it for the next call if the coroutine is cancelled by then.

`withTimeout` itself drops a value if its time runs out between the call's return and the block's, and no library can know whether it did. So if the last read returned
inside a timeout that then ran out, the stream throws `InvalidInput`. The new `readable()` takes nothing, so a timeout around it is always safe.
The same script now loses no byte in silence, and 9 of 5,093 streams end with that error.

**Cost.** An app that reads inside a timeout, lets it run out while doing something else, and then reads on gets the error too. A value that the app's own
`withContext` drops is beyond the library's sight. `faults/run cancelled-call-loses-an-update` drops one in that way. The mending is by text, and `homing-bindgen` fails if a later UniFFI writes other text.

**What was rejected.** Failing a stream whose read was cancelled, in Rust alone, misses the very call that loses bytes, since that one seems to have ended well.

**Test.** `checkCancelledReads` in `crates/homing-mobile/e2e/Phone.kt`.

**Later.** Kotlin [no longer has `read`](../only-the-app-says-read.md), and the guard is gone.
