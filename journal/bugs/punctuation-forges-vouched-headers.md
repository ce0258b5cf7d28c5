# A client forged vouched headers by spelling them with a dot

Status: fixed

The independent test of the clients and connectors found it. Under `busybox httpd`, a CGI program took `client.cert` for `client-cert`.

The gateway folded only `_` into `-` before it compared names. It folds every byte that is not a letter or a digit.
`no_punctuation_forges_a_vouched_header` in `crates/homing-gateway/tests/gateways/answers.rs` shows it. The fix costs nothing.
