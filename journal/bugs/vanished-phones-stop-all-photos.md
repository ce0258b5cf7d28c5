# About 70 phones that vanished in mid-upload stopped every photo on their worker for 160 s

Status: fixed

The independent test of overload found it. Each silent phone left a buffer with a gap, and together they held half of the budget. Memory then counted as short,
so no upload got a turn, but nothing would free those buffers before the idle timeout. Unacknowledged updates to silent phones did the same.

The ledger tells memory that drains from memory that is stuck, and only the first makes memory short. [The budget's entry](../memory-budget.md#what-is-stuck) has the rule.
The photo that took 160 s takes 0.1 s, and no silent session is closed until the whole budget is full.

`phones_that_vanish_stop_no_upload_and_keep_their_sessions` in `crates/homing-quic/src/tests/memory.rs` shows it, for uploads and for updates.
While memory is short, a worker looks through its table of sessions once a second.
