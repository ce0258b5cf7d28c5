# `homing connect` keeps the streams of clients that have closed and gone

Status: open

**Found by** a model's test of the clients and gateways.

**Promise.** `homing connect` probes an idle connection, and any failure resets both sides.

**How it showed.** 64 clients each asked for a quiet feed, gave up and closed. The service would have noticed only at its next write. No new client was served in the 75 s that were tried, although the kernel had dropped those connections.

**Cause.** A reset that follows an end comes as `EPIPE`, which `Socket::failure` in homing-gateway's `relay/socket.rs` takes for no failure. The other direction then waits for the service for ever.

**What to try.** No fix has been made. Treat that `EPIPE` as a write's: stop the receiving half, and pass on what the socket has left.

**Test.** `connect-keeps-the-streams-of-clients-that-have-gone`, an expected failure. Its clients send that reset at once, to save the wait for a probe.
