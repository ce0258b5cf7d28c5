# A session that was closed for memory lost the acknowledged bytes that were being read

Status: fixed

It was found by reading the manual's limits against the promises.

**Cause.** An eviction emptied every receive buffer. A first fix kept them only if the application had begun to read, and until the worker held one and a half budgets.

**Fix.** Nothing that was acknowledged in order is dropped. A worker that can hold no more stops acknowledging, which the peer takes for loss (`homing-quic/src/connection/intake.rs`).
Past eleven eighths of the budget a stream gets only what fills a gap or what its reader waits for, and past twelve nothing. A refused packet's challenges are still answered.
So that one client cannot bring that on the others, an account whose evicted sessions hold a sixteenth of the budget is refused first.

**Cost.** An application that holds closed sessions and reads nothing stalls the worker's streams until it reads or lets go. The courier lets go at once, and a gateway
within 180 s of its service's last read. Each datagram or run also costs a look at the ledger.

**Tests.** In `crates/homing-quic/src/tests/overload.rs`: `an_evicted_session_that_was_never_read_keeps_its_bytes_and_no_cut_stream_looks_finished`,
`a_worker_that_is_full_of_unread_bytes_drops_none_and_acknowledges_no_more` and `the_remains_of_one_clients_sessions_stop_that_client_and_no_other`.
Also `a_closed_sessions_upload_is_passed_on_though_memory_runs_out` for the gateways, and `faults/run eviction-drops-acknowledged-bytes`.
