# A closed courier leaves a read waiting

Status: fixed

The independent test of the fixes for streams and silent sessions found it. Out of coverage, a read still waited 20 s after the courier's `close`.

**Cause.** The session now stays open for its finished streams, and only its close ended a wait.

**Fix.** Leaving a session fails the reads that would wait, and resets the unfinished streams to services. Bytes that have arrived stay readable.

**Test.** The case of this name.
