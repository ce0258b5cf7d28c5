# After a reload with a new signing key, an open stream's new requests still have the old key's signature

**Found by** the independent test of the fixes to the gateways.

Kind: a broken promise. Takes: plain use (replacing a key). a895c637 has no signing keys, so it cannot be played there.

Promise: "Other sessions' new connections and requests follow the new settings" (gateways.md), and M3.

Steps: an app keeps an HTTP/1 connection to an `http://` service. The key's file is replaced, and the backend reloads. The app asks once a second.

Expected the new key, or a closed stream. All ten requests have the old key, while a new stream has the new. A service that has dropped the old key refuses them for as long as the stream lasts.

It showed in 3 of 3 runs at 7fbf524d. The control, on a new connection: 0 of 2.

Cause: `tcp.rs::forward` gives `Requests::new` the key once for the stream.

Elsewhere, untested: a gRPC channel, which lasts for days; adding a first key, where open streams stay unsigned; and removing or moving a service.

**Fix.** Each request looks its service up. It takes the key that is in force, and on an idle HTTP/1 connection the address too. An HTTP/2 connection cannot move, so it keeps its address.

**Test.** The case of this name, and `reload-leaves-open-streams-at-the-old-service`.
