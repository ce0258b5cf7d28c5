# One client's cancelled upload destroyed another's accepted upload

Status: fixed

The independent test of the clients found it. It came with the reset of abandoned uploads, after release 0.2.0. A service answered 202 at once and read on slowly,
and got a reset after 2 MB of 3 when another client cancelled.

**Cause.** hyper pooled the connection while the kernel still held much of the first upload. The second upload took it, and its cancellation reset it.

**Fix.** A connection whose response begins before the whole upload has reached the service's socket is not used again. The cost is a new connection after each early answer.

**Test.** `no_request_shares_a_connection_with_an_upload_that_is_still_unread` in `crates/homing-gateway/tests/gateways/endings.rs`.
