# A forwarded connection was never reset while its service was not reading

Status: fixed

The independent test of the gateways found it. The relay sat in a write, and discarded the service's output for ever.

It could learn of a reset or a close only by reading. It also waits on `RecvStream::cut_off`, which looks past the unread bytes.
`an_upload_that_is_cut_off_resets_a_service_that_does_not_read` in `crates/homing-gateway/tests/gateways/endings.rs` shows it.
As in TCP, bytes of a stream that was cut off may not reach a service that is behind.
