# A closed courier goes on sending a photo, so a cancelled one is stored and its retake is refused

**Found by** the independent test of the clients.

**Kind:** regression, with the wrong photo stored for good. **It takes** a gap in coverage or a slow link, a finished stream to a service, and a courier that is reopened in the same process.

The promise, in docs/courier.md: "`cancel` takes an item out of the queue, though it may be stored anyway if all of it had been sent." `close` says that the client's sessions close and its folder is free.

Steps: with no coverage, an app queues a photo of 20 kB and finishes a stream of 50 kB to a service. It closes its courier, opens the folder again, and cancels the photo, which gives `true`. Coverage returns, and the app sends a retake.

Expected: a receipt, since the fleet had no byte of the first. Got: `Conflict`. The cancelled photo is stored. It also happens with no gap, at 64 kbit/s, where its event was heard too. For a photo of 500 bytes, finishing an idle stream was enough. The control finishes no stream.

Cause: `Links::drop` (homing-courier/src/client/driver.rs) calls `Session::leave`, which keeps the session for up to three minutes while a lasting stream owes bytes.
`Streams::leave` (homing-quic/src/streams/lasting.rs) resets only lasting streams. So the items' streams go on with what they hold, and no courier can reach them. They also take the link from the next courier.

**Fixed.** As a courier's task ends, it resets the stream of each item that has no outcome, with the code that keeps its saved pieces. The transport cannot do that, since it cannot tell those streams from the control stream, whose reset would end the session. The case of this name shows it.

a895c637 does not have it: its sessions closed at once.
