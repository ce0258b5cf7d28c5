# Only the app says that it has something

## The problem

An update from `recv` was called read 200 ms later. With a screen that took half a second, 88 of 6,933 `read` answers were for updates that nobody saw.
`next_outcome` erased an outcome as it returned it. In Kotlin, a block that is cancelled drops its value even after the call inside it has returned.
Three rounds of fixes had patched UniFFI's generated Kotlin to guess at that, and each guess had shapes of code that fooled it.

## The rule

No call that waits takes anything. The app takes a thing by a second call.

| Language | What it has | Why |
|---|---|---|
| Rust | `recv` and `next_outcome` stay, and confirm what they gave the last time. | A future that has returned cannot lose its value, so a loop keeps working unchanged. |
| Swift | The same, and `read` and `acceptStream` as they were. | Its calls cannot be cancelled. |
| Kotlin | Only peeks and confirms. | A loop's next call would confirm a value that a cancelled block had dropped. |

UniFFI's `exclude` leaves the four calls out of Kotlin, so the 140 lines that patched its output are gone, and the bindings are the stock ones.
The cost is that Kotlin apps which used those calls no longer compile, and that a Rust app which takes one update and then does nothing leaves it `unknown`.

## What was rejected

- **Keeping `nextPhotoOutcome` in Kotlin, without ever erasing.** An app that never confirms would see up to 1,024 old receipts at each start.
- **Failing a stream after any cancelled job near its last read.** It was tried before, and broke code that had used its bytes.
- **Showing an unconfirmed update again in the next run.** It is simpler, needs no sync before showing, and leaves nothing `unknown` for good. But dispatchers are promised that a phone shows an update at most once.

## The driver's name

A folder is now opened only for a known driver. The client used to wait up to 30 s for a token source, refuse photos while nobody was known, and
otherwise assume that the folder's owner had the phone. [Only the app can know](one-driver-for-each-courier.md), so it is asked at the start.

Holding an ownerless folder's photos until the app vouches for them was rejected again. Naming the driver is that word, and a second one would strand photos in every app that did not give it.
