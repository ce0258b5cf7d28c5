# A courier has one driver before it accepts anything, and nothing of it acts after it closes

Ownership used to begin at the first welcome, and to end in pieces: the lock, the session, the reader and the disk's threads each went in
their own time. Seven bugs came of that.

**The driver.** It is the one whom the app names, or else the folder's, or else the one in the first token. A token is not verified on
the phone, but a false name only binds the folder to a driver whom no backend will accept.

An app with only a token source may have no token for hours. It can name its driver with `for_driver`, which is a call and not a field
so that programs which spell out `ClientOptions` still compile. If it does not, `enqueue` waits for the source's first answer. When that
answer is nothing, a folder that has an owner takes the photo as the owner's. Waiting on would keep every such app from saving
photos in a dead zone, and the app did choose the folder. A folder without an owner refuses the photo, with an error that names the remedy.

**Why a photo needs a driver.** Suppose that a new folder took a photo with no name and no token, and the app was then killed. In one
history Ann took it, and the next run has her token. In another Bob took it, and the next run has Ann's token all the same, because
she has logged in and the app sends what the last shift left. Release 0.2.0's manual allows both. The client gets the same calls, files and tokens in both,
so it either stores Bob's photo as Ann's, with a receipt that erases it from the phone, or never sends Ann's, which it had confirmed.
Only the app can tell them apart, by naming the driver. So the client does not confirm such a photo, and the app still has it.

Waiting for a token was tried, and is worse than refusing: the app hears nothing, and the photo dies with it. Keeping the photo
until some run names its driver would confirm photos that an app which never names one never sends.

A folder from release 0.2.0 that was never welcomed has no record of its driver, so it goes to the first token.

**The gate.** `client/gate.rs` holds the folder's lock. Every step on the disk, and the taking of an update, runs under its read lock.
Closing takes the write lock, so it waits only for steps that are running on some thread, and never for a future to be polled. Sharing
the lock among all who might use the folder would have let an idle reader keep the next client out.

Nothing wakes the app from inside the gate. Kotlin may resume a caller at once, and a caller that then closed the client would deadlock.
