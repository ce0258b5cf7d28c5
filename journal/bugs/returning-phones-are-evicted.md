# Phones that return together from an outage are closed for memory, and their photos restart

Status: fixed

The independent test of the memory budget found it, and release 0.2 has it too. One worker of 32 MiB had 1,000 phones, each with a photo on its way. One to
two seconds after they returned from 30 s without coverage, 66 to 102 sessions were closed, against P3. With 600 phones none was.

**Cause.** Credit cannot be taken back, so phones that spent theirs together filled the budget, and the only remedy was to close some. A model of that on the virtual clock showed a
second cause. Bytes that had been read could double a slow reader's buffer, so one upload of 512 KiB counted for 1 MiB, which is past a driver's part while memory is short.

**Fix.** While memory is short and the worker is three quarters full, an upload gets only what fills a gap or what its reader waits for. The rest is [not acknowledged](eviction-drops-acknowledged-bytes.md).
A buffer is at most a seventh larger than its unread bytes need. Counting unused credit against the room was rejected, since thousands of quiet sessions each hold some.

**Cost.** Refused packets are sent again, and a full buffer with a slow reader moves each byte up to seven times, where it did once.

**Test.** `phones_that_spend_their_credit_together_wait_and_keep_their_sessions` in `crates/homing-quic/src/tests/overload.rs`. The run with a thousand real phones was not repeated.
