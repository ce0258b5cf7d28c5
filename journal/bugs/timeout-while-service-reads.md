# A service that read an upload steadily was called stalled

Status: fixed

The independent test of the gateways found it. The kernel took megabytes at once, and the service's reading of them did not count as progress.

The socket takes only 32 KiB that it cannot send yet (`TCP_NOTSENT_LOWAT`), and each write counts as progress. That costs more writes to a slow service.
No sender can see a service read what is already in its own socket. `a_service_that_reads_slowly_is_not_called_stalled` in `crates/homing-gateway/tests/gateways/answers.rs` shows it.
