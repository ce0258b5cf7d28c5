# A service's odd `Content-Length` made a client end its session

Status: fixed

The independent test of the clients found it, and release 0.2.0 has it too. hyper accepts `Content-Length: 3, 3`, and a length with 204. The gateway passed them on, and aioquic closed the session.

Such a length is removed, since HTTP/3 frames a body without one. `a_length_that_http_3_forbids_is_removed` in `crates/homing-gateway/tests/gateways/answers.rs` shows it.
