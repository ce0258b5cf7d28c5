# A response that stalled after its head never ended

Status: fixed

The independent test of the gateways found it. `http3.timeout` covered only the wait for the head. It covers each piece of the body too.

`a_response_that_stalls_is_reset` in `crates/homing-gateway/tests/gateways/http3.rs` shows it.
The cost is that an event stream must write within the timeout, or the timeout must be raised.
