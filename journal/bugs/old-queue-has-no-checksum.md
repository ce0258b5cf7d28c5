# A damaged photo that release 0.2 queued gets a receipt

Status: proven impossible

It is what remains of [an earlier bug](damaged-queue-file-gets-receipt.md). A file that had lost half its length was sent, and got a receipt.

**Cause.** That release records neither a checksum nor a length, so its files are sent unchecked (`homing-courier/src/client/queue.rs`).

**Why no fix exists.** A photo is any bytes. So a file that damage has turned from A into B is the very file that the release writes for the photo B, which must get its receipt.
Judging it as an image would refuse whole photos that are encrypted or of another format. The bug ends when the last such file has been sent.

**Test.** `faults/run old-queue-has-no-checksum` shows it, with a file in that release's format.

**Later.** Such a file now gains a checksum when its folder is first opened, and the case checks that later damage is refused. The manual states the rest.

The case `old-photo-is-stored-as-the-upgrade-found-it` checks what the fault model says of the rest.
