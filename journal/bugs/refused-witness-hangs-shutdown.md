# A refused second session hangs a shutdown

Status: fixed

The independent test of the fixes for streams and silent sessions found it. `shutdown` never returned if a server closed the second session with an error.

**Cause.** The client kept that session for an app that had no `Client` left to ask with.

**Fix.** One function now decides which sessions are kept, and keeps none then.

**Test.** The case of this name.
