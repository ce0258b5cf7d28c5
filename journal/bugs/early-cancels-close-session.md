# A healthy HTTP/3 session was closed after 1,000 requests were cancelled before their headers

Status: fixed

The independent test of the gateways found it. A download beside them was cut.

The `h3` library never forgets such a stream if it has accepted it, so their number was bounded. The gateway accepts requests itself, and needs no bound.
Sending GOAWAY at the bound was tried first. It saved the download, but the client could make no more requests on the session.
`requests_cancelled_before_their_headers_never_cut_another` in `crates/homing-gateway/tests/gateways/http3.rs` shows it.
