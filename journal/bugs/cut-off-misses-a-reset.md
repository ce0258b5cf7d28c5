# `cut_off` misses a reset that a read has taken

Status: fixed

The independent test of the transport found it. After the last bytes of a reset stream were read, `RecvStream::cut_off` waited for ever.

**Cause.** The transport reports a reset once. A read took it, and `cut_off` asked only the transport.

**Fix.** A read that takes a reset shares it with every future of `cut_off`, made earlier or later. Leaving the reset in the transport for one more read would only have moved the gap. It costs one allocation for a stream that uses `cut_off`.

**Tests.** The case of this name, and `a_wait_for_a_cut_sees_a_reset_that_a_read_has_taken`.
