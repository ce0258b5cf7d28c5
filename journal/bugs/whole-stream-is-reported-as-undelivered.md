# A stream that was read whole is reported as undelivered

Status: fixed

The independent test of the core found it. If a handler read a stream and returned at once, its sender's `stopped()` failed.

**Cause.** The acknowledgement was still delayed, and a close carried none.

**Fix.** A close carries one, which costs a few bytes.

**Tests.** The case of this name, and `a_close_acknowledges_what_came_before_it`.
