# Over HTTP/3, a service that wrote while it read lost the end of an acknowledged upload

Status: fixed

The independent test of the clients found it, and release 0.2.0 has it too. A client uploaded 5 MB and closed. The service, which wrote progress, read 2 to 4 MB and then a reset.

**Cause.** It is that of [the relay's loss](close-drops-acknowledged-upload.md). An upload counted as passed on once the kernel had its last byte. The connection was then closed,
and the service's next write drew a reset, which dropped the queue.

**Fix.** When a response is no longer wanted and its upload was written whole, the exchange inherits the socket that hyper lets go of, and sees it off with the relay's own code.
It cannot take the socket sooner, since hyper may already have pooled it.

**Cost.** A service that ignores the end of its input learns later that its client has gone, after 180 s at most, and a drain waits for it.

**Test.** `a_whole_request_reaches_a_slow_service_that_writes_after_its_client_has_left` in `crates/homing-gateway/tests/gateways/endings.rs`.
