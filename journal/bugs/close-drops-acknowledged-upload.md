# A service that wrote while it read lost the end of an acknowledged upload

Status: fixed

The independent test of the gateways found it. With no fault, the service read 3.5 MB of 5 MB and then a clean end of file.

The relay closed its socket once the last byte was in its own send queue. The service's next write drew a reset, which dropped that queue.
The relay discards the service's output until the service closes. If it does not close, the relay waits until the queue is empty, and then
long enough to read what is left of the upload at 32 KiB a second, since no socket shows what its peer has read. A service that takes nothing for 180 s is reset.

`a_whole_upload_reaches_a_slow_service_that_writes_however_its_client_leaves` in `crates/homing-gateway/tests/gateways/endings.rs` shows it.
The cost is that a service which ignores the end of its input learns later that its client has gone: after 1 s for a small request, and 180 s at most.
That wait is only for a client that left in good order: see [writes to a dead service](writes-to-dead-service-succeed.md).

A reader that is busy and goes on writing [was still cut off](busy-reader-is-cut-off.md), which has its own fix.
