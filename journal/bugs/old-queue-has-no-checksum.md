# A damaged photo that release 0.2 queued gets a receipt

Status: open

It is what remains of [an earlier bug](damaged-queue-file-gets-receipt.md). A file that had lost half its length was sent, and got a receipt.

**Cause.** That release records neither a checksum nor a length, so its files are sent unchecked (`homing-courier/src/client/queue.rs`).

**Test.** `faults/run old-queue-has-no-checksum` shows it, with a file in that release's format.
