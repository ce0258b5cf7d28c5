# A service's 413 became a reset or a 502

Status: fixed

The independent test of the gateways found it. A service that closes with unread data sends a TCP reset behind its response. hyper met the reset in a write, and never read the response.

The connection keeps a write's error from hyper, so reading decides the outcome. The reader gets that error in place of an end of file, so a response
without a length cannot look whole. The upload waits and is then stopped, since discarding it would acknowledge bytes that go nowhere.
`a_refusal_arrives_whole_though_its_reset_fails_a_write` in `crates/homing-gateway/tests/gateways/answers.rs` shows it.
