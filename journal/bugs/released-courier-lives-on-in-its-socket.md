# A released `Courier` stays connected, and keeps its folder, while one of its sockets is held

**Found by** the independent test of the clients.

**Kind:** wrong answer, and a folder that cannot be opened. **It takes** plain use: an app that releases its courier without `shutdown()`, and a pool that holds an idle socket.

The promise, on `Courier`: "It stays connected until it is shut down or released."

Steps, on the calls that Kotlin and Swift get: an app connects a socket, and releases its courier. Ten seconds later it opens the same folder.

Expected: Ann is `offline`, and the folder opens, as in the control, which has no socket. Got: she is `online`, and the new courier throws "cannot lock".
By the code, her plain updates are thrown away meanwhile, since `Updates` went with the courier.

Cause: `ServiceSocket` holds an `Arc<CourierClient>` (homing-mobile/src/socket.rs), and nothing closes the client when the `Courier` is dropped.

**Fixed.** Dropping a `Courier` closes its client, so its sockets end with it. The case of this name shows it.

a895c637 has it too.
