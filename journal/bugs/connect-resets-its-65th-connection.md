# `homing connect --service` resets a connection that has waited 10 s for one of the session's 64 streams

**Found by** the independent test of the apps.

**Kind:** broken promise. **It takes** plain use.

**Promise.** docs/gateways.md, below the example of `homing connect --service`: "A session has at most 64 such streams, and more wait." The same page says of timeouts that "Homing sets none on a client."

**Steps.** A program holds 64 connections through `homing connect` to an echo service, and opens a 65th. After 13 s it closes one of the first.

**Expected:** the 65th then gets its echo. **Got:** it was reset, though the session was well.

**How often.** 4 of 4. The control, which waits 3 s, 0 of 4.

**Cause.** crates/homing-cli/src/connect.rs:94 bounds all of `open_stream` by the handshake's timeout. That call waits both for a session and for a free stream.

**Elsewhere.** The same bound should reset a connection that is made more than 10 s before a gap in coverage ends, though the session survives it. Plain forwarding bounds only the wait for a session (homing-gateway/src/connect/mod.rs:126-141).

**Fix.** The timeout ends the wait only if there is no session.

**Test.** The case of this name.
