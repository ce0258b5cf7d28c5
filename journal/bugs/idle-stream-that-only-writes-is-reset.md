# An idle stream is reset after 180 s if its app has shut its input

Status: open

**Found by** a model's test of the clients and gateways.

**Promise.** Homing resets a still stream only once its sender has gone, or when memory is short.

**How it showed.** An app called `shutdownInput`, and wrote a line to a log service, which read it. Three minutes later the service got a reset, and the app's next write failed.

**Cause.** A stop of the answer's direction counts as desertion (homing-gateway's `relay/mod.rs`). `see_off` then counts a time with no new bytes as a stall, even when nothing is queued. By the code, dropping a `RecvStream` does the same.

**What to try.** No fix has been made. Count a stall only while bytes wait for the service.

**Test.** `idle-stream-that-only-writes-is-reset`, an expected failure. It takes three minutes, since no setting shortens that time.
