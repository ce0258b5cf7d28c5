# A response in `Transfer-Encoding: gzip, chunked` reached the client as unlabelled gzip

Status: fixed

The independent test of the clients and connectors found it. hyper undoes only `chunked`, and the gateway removed the whole header.

HTTP/3 has no transfer codings and the gateway asks for none, so such a response gives 502.
`a_transfer_coding_that_cannot_be_undone_gives_a_502` in `crates/homing-gateway/tests/gateways/answers.rs` shows it.
