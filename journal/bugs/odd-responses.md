# A response with over 100 headers gave 502 and ran its request twice

Status: fixed

The independent test of the gateways saw it once, and also a `Connection` trailer that was passed on.

hyper allows 100 headers by default, and any error on a kept connection counted as a race with the service's close. The gateway allows as many
as fit in 64 KiB of HTTP/3, never repeats a request whose answer could not be parsed, and removes hop-by-hop trailers. hyper then allocates its table of headers for each response.
`many_headers_pass_and_hop_by_hop_trailers_do_not` and `a_request_that_was_answered_with_nonsense_is_not_repeated` in `crates/homing-gateway/tests/gateways/answers.rs` show it.
