# A full gateway resets streams that are read slowly

Status: partly fixed

The independent test of [holding clients back](gateway-closes-sessions-for-memory.md) found it. On a full worker, uploads that a service read at 4 kB a second and downloads read at 8 were reset as stalled after 10 s.

**Cause.** The gateway sees only what a reader's kernel or client takes. A TCP receiver opens its window again only after it has read about 100 kB, so a slow reader looks stalled in between.

**Fix.** Those buffers can hold no more than the stream has carried. So the gateway waits as long as that takes to read at 4 kB a second, for at least 10 s and at most 180 s (`Progress::patience` in `homing-gateway/src/tab.rs`).

**What is left.** Nothing that reaches the gateway tells a slow reader from a stalled one, so any finite wait fails some reader. One is still reset if it reads under 4 kB a second, if its buffers hide 180 s of reading,
or if its refused packets [starve another upload](held-back-session-starves-its-reader.md) of its session for 10 s. Both ends then see a reset.

**Cost.** A stream that has truly stalled keeps its memory for about 30 s with stock buffers, and for up to 180 s. Its client's new streams are refused meanwhile.

**Tests.** `a_full_worker_keeps_an_upload_that_is_read_slowly` and `a_full_worker_gives_up_stalled_uploads_and_keeps_the_one_that_is_being_read`, in `crates/homing-gateway/tests/gateways/memory.rs`.
