# A response whose trailers were all hop-by-hop closed the session

Status: fixed

The independent test of the gateways' fixes found it. The gateway sent a section with no fields, which aioquic refuses. It leaves such a section out.
`trailers_that_are_all_removed_leave_no_empty_section` in `crates/homing-gateway/tests/gateways/answers.rs` shows it.
