# Uploads that had sent only a header took about 1 kB each, and counted as a quarter of that

Status: fixed

The independent test of overload saw it once: 40 drivers with 100 such uploads on each session added 117 MiB. What the courier and the store keep for an upload was not charged.

Each stream that is marked as an upload counts 1,536 bytes more, which is an estimate from that run. It counts as stuck, so that waiting uploads cannot keep each other from a turn.

`uploads_that_have_only_begun_are_charged_and_do_not_wait_for_each_other` in `crates/homing-quic/src/tests/memory.rs` shows it. The run on real processes was not repeated.
