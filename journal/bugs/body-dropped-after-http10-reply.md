# After an HTTP/1.0 reply, the next upload of unknown length lost its body and got 200

Status: fixed

The independent test of the gateways found it. hyper speaks HTTP/1.0 on a connection that has answered in it, and so cannot send chunks.

Such a connection is never reused, which costs an HTTP/1.0 service one connection for each request. Opening a new connection for each chunked upload
was rejected, since that would cost every service. `an_upload_keeps_its_body_after_an_http_1_0_response` in `crates/homing-gateway/tests/gateways/answers.rs` shows it.
