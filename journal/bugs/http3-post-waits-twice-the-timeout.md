# An HTTP/3 request with a body gets its 504 after twice the timeout

Status: open

**Found by** a model's test of the clients and gateways.

**Promise.** If the service stalls for `http3.timeout`, the client gets 504.

**How it showed.** With a timeout of 12 s, a POST of one byte to a hung service got its 504 after 24 s.

**Cause.** The gateway looks at the socket's progress only at each deadline, and compares it with the look before (homing-gateway's `http3/response.rs`). At the first deadline there is none, so any body counts as progress.

**What to try.** No fix has been made. Look every second or so while there is a body, and count the timeout from the last change.

**Test.** `http3-post-waits-twice-the-timeout`, an expected failure.
