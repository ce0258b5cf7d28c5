# A healthy HTTP/3 session was closed after 1,000 requests were cancelled before their headers

Status: fixed

The independent test of the gateways found it. A download beside them was cut.

The `h3` library never forgets such a stream, so their number must be bounded. At the bound the gateway sends GOAWAY, as for a drain, and open requests finish.
`requests_cancelled_before_their_headers_never_cut_another` in `crates/homing-gateway/tests/gateways/http3.rs` shows it.
