# An older session's waking cancels the app's dial

Status: fixed

The independent test of the fixes for streams and silent sessions found it. `session()` failed against a fleet that was well again.

**Cause.** A doubt about an older session marked the app's own dial as one for that session's sake, so it ended with the silence.

**Fix.** An older session's doubts leave the app's dial alone.

**Test.** The case of this name.
