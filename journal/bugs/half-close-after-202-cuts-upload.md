# A service that answered 202 and half-closed got only the start of the upload

Status: fixed

The independent test of the clients and connectors found it. The client had a whole 202, and a stop that meant success.

hyper drops a request's body at the service's end of file. The connection keeps that from hyper while an upload is under way, unless the response needs it.
`a_request_that_was_accepted_early_is_passed_on_to_its_end` in `crates/homing-gateway/tests/gateways/endings.rs` shows it.
It costs one more system call for each read of a response to a request with a body.
