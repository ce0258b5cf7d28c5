# A drain cut an HTTP/3 upload that already had its 2xx

Status: fixed

The independent test of the gateways found it. A service answered 202 and read on, and a drain closed the session a second later.

The exchange ended with its response, while the upload lived on inside hyper. The exchange owns the upload, and ends only when the
service's socket has all of it. Waiting for hyper to drop the body is not enough, since it may still hold 64 KiB, so each piece is tracked too.
The same wait passes on a request that arrived whole before its session closed, which was cancelled.

`a_request_that_was_accepted_early_is_passed_on_to_its_end` and `a_request_that_arrived_whole_is_passed_on_after_its_session_has_closed` in
`crates/homing-gateway/tests/gateways/endings.rs` show it. It costs an allocation for each request and each piece of a body.
