# After `revoked`, the HTTP/3 gateway still delivers the driver's upload, under its certificate

**Found by** the independent test of the fixes to the gateways.

Kind: security. Takes: a service that is slow to read. a895c637 has it too (played).

Promise: V4. "The connections of a revoked driver's open sessions are reset at once, with whatever the service has yet to read" (gateways.md).

Steps: `gtlsclient` posts 150 kB with van-7's certificate. The service has a small receive buffer, and reads only 3 s after `revoked`.

Expected a reset. The service gets the whole request, with `client-cert`.

It showed in 3 of 3 runs at 7fbf524d. The control, by TCP forwarding: 0 of 2.

Cause: only `tcp.rs::forward` waits for `Session::disowned`. `http3/exchange.rs` does not, and passes on a whole request however its session ended.

**Fix.** Each exchange also waits for its session to be disowned, and then resets its connection.

**Tests.** The case of this name.

**Cost.** One more wait for each request.
