# In Kotlin, `shutdown()` swallowed an update, and results that the app had were doubted

Status: fixed

The independent test of [a fix to the bindings](cancelled-reader-loses-an-outcome.md) found three faults in it. No release had that fix.

- A `shutdown()` during a burst of updates left one unseen, and `unknown` for good, in 11 to 23% of the rounds.
- Four shapes of code that work in 0.2.0, such as a `coroutineScope` that uses its result and is cancelled later, made a stream throw, an outcome come twice and a seen update `unknown`.
- Four other shapes dropped a result unnoticed, though the manual said that it would be noticed.

**Cause.** `nextUpdate` was a peek, which Rust logs as shown, and Kotlin could then throw the result away. Kotlin also walked the jobs around a call, to guess whether a cancelled block had dropped its value.
The state of those jobs does not tell.

**Fix.** The guessing is deleted, with its timer and `doubtUpdate`. A call either returns its result or takes nothing, and the manual promises only that.
The [rule for a timeout around `read`](kotlin-read-timeout-drops-bytes.md) stays, since a hole in a stream is worse than an error. A later `readable()` in the same block now lifts it.

**Cost.** A value that the app's own block drops is lost, as in 0.2.0. For `nextUpdate` and `nextPhotoOutcome`, that includes a timeout that runs out during the call's last poll.

**What was rejected.** More cases for the walk would only move its mistakes. Keeping the late confirmation without the walk needs a call to take a peek back, and repeats an outcome after a kill.

**Tests.** `readThroughShutdowns`, `checkReadsBeforeACancel` and `lateCancels` in `crates/homing-mobile/e2e/Phone.kt`.

**Later.** Kotlin [has only peeks and confirms](../only-the-app-says-read.md), and its generated code is no longer patched.
