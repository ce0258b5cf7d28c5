# A lift never reached an absent part of the ledger

**Found by** the independent test of dispatch, by reading.

**How it showed.** A lift or revocation that came while its driver's part was down stayed missing there.

**Cause.** The next renewal read it from the first part, and marked it as saved.

**Fix.** An entry that a backend has begun to commit stays unsaved until a commit to both parts succeeds. [Another rule](half-done-lift-outlasts-its-backend.md) covers the death of that backend.

**Test.** The fault case `lift-never-reaches-an-absent-part`.

**Cost.** Nothing measurable.
