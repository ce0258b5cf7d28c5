# Uploads lost their sessions when the service paused for two seconds

Status: fixed

The independent test of [the gateways' accounting](headers-escape-memory-budget.md) found it. A session's windows take 25 MiB of the least budget of 32. The gateway's own
buffers came on top, and a limit on the socket's unsent bytes kept in the worker what the kernel could have taken.

The socket has no such limit, and bodies go to hyper in pieces of 16 KiB. Gateways' own bytes have three eighths of a budget as room of their own, inside the one and a half
that a worker may reach. Near the limit, a large holder's new requests wait. Uploads do not: credit cannot be taken back, and only the service can take their bytes away.
Many full sessions at once can still fill a worker, which has [its own fix](gateway-closes-sessions-for-memory.md).

`a_full_session_of_uploads_outlasts_a_pause_of_the_service` and `a_large_holders_request_waits_while_the_worker_is_nearly_full` in `crates/homing-gateway/tests/gateways/memory.rs` show it.
The cost is that room, which evicted sessions' remains must share, four times as many pieces, and the worker's lock once more for a request without a body.
A smaller window was rejected, since it would slow every upload on a long path.
