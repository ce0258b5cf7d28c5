# A full gateway resets streams that are read slowly

Status: fixed

The independent test of [holding clients back](gateway-closes-sessions-for-memory.md) found it. On a full worker, uploads that a service read at 4 kB a second and downloads read at 8 were reset as stalled after 10 s.

**Cause.** The gateway sees only what a reader's kernel or client takes. A TCP receiver opens its window again only after it has read about 100 kB, so a slow reader looks stalled in between.

**Fix.** Standing still is no longer a reason to reset a stream (`Tab::stall` in `homing-gateway/src/tab.rs`). The resets had two purposes. They freed the session's other streams, which
[holds](held-back-session-starves-its-reader.md) now do. And they freed memory, which the shares already guard: a large client is held back a sixteenth of the budget before any other.
They were no defence either, since a client could keep its memory by taking a byte now and then, or with idle responses.

One reset remains, for a stock client's upload that holds up its session for 180 s. It belongs to [that bug](held-back-session-starves-its-reader.md).

**Tried.** Waiting as long as a reader at 4 kB a second would need only moved the line. A reader that takes less than its buffers hide sends the gateway the same packets as one that takes nothing, so every finite wait fails some reader.

**Measured.** 270 uploads that were read at 400 bytes a second for 45 s, beside downloads at 800, all arrived through a worker of 32 MiB.

**Cost.** A stream that has truly stalled keeps its memory until an end leaves, or until `http3.timeout` if it is the service that stalled. Its client's new streams are refused while the worker is full.
Enough such clients [lose sessions when small ones need the room](paused-downloads-shut-out-every-client.md).

**Test.** `a_full_worker_keeps_every_upload_however_slowly_it_is_read`, in `crates/homing-gateway/tests/gateways/memory.rs`.
