# A service that read an upload steadily was called stalled

Status: fixed

The independent test of the gateways found it. The kernel took megabytes at once, and the service's reading of them did not count as progress.

Each write counts as progress, and so does a change in the socket's queue (`TIOCOUTQ`), which is read only when the timeout passes.
Limiting the queue with `TCP_NOTSENT_LOWAT` was tried first, and [filled the worker](uploads-evicted-while-service-pauses.md).
No sender can see a service read what is already in its own socket. `a_service_that_reads_slowly_is_not_called_stalled` in `crates/homing-gateway/tests/gateways/answers.rs` shows it.
