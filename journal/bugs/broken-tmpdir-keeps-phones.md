# A backend whose `$TMPDIR` is full refuses large photos for ever, but stays ready and keeps its phones

Status: open

The independent test of the store found it. Between 5 and 13 of 24 phones were still waiting after 45 s or more, beside a backend that worked.

**Cause.** A failed photo asks for a trial write, but the trial goes from memory to the bucket and passes (`homing-store/src/trial.rs`).

**A fix to try.** Send the trial through a spool.

**Test.** `faults/run broken-tmpdir-keeps-phones` shows it.
