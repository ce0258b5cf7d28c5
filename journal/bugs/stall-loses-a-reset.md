# A thread that stood still after a session's last handle never sent its reset

Status: fixed

Repeating `each_ending_gives_a_slow_or_stalled_reader_its_bytes_and_the_true_end` with frozen threads found it. The reader got a close with code 0, where [the manual](../../docs/library.md) promises the reset and its code.

**Cause.** A session without handles waits 500 ms and four round trips for its resets and stops to be acknowledged, so that a dead network holds up no shutdown. That time counted from the drop.
A thread that stood still for so long found the wait over, and closed without having sent the reset.

**Fix.** The wait begins at the driver's next turn, which also sends. That costs one more alarm for such a session. [A close had the same fault](stall-loses-a-close.md).

**Test.** `a_reset_is_sent_though_its_thread_stands_still_once_the_last_handle_is_gone` sleeps on the driver's thread, and so fails each time without the fix.
