# A phone whose disk is full can keep its confirmed photos, and queue no more

Status: fixed

**Found by** a model's test of the clients and gateways.

**Promise.** A queued photo is sent until it has a receipt, and its outcome stays until it is confirmed.

**How it showed.** On ext4, 83 photos filled their directory's first block, and other files filled the disk. Every photo got its receipt, which the app confirmed. The next run sent all 83 again, and `enqueue` still failed for want of room.

**Cause.** An outcome is recorded by renaming the photo to a longer name, which needed a new block. `settle` in homing-courier's `client/queue.rs` ignores that error, and a confirmation deletes only the name that was never made.

**Fix.** A confirmation deletes the file under whichever name it has. Deleting needs no room.

**Test.** `refused-rename-keeps-a-confirmed-photo`. It makes the directory read-only for a moment, which needs no loop device.
