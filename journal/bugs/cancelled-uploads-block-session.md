# Cancelled HTTP/3 uploads kept their streams

Status: fixed

The independent test of the gateways found it. After 100 uploads to a hung service were cancelled, the session could make no request.

hyper kept each body, and the exchange stopped it on only two of its ways out. The exchange owns the stream, so every way out stops it.
`a_request_that_is_cut_off_is_let_go_though_its_service_does_not_read` in `crates/homing-gateway/tests/gateways/endings.rs` shows it.
The connection to the hung service is reset.
