# A bucket that could not be listed passed `create`, and gave receipts for a minute

Status: fixed

The independent test of the operator's tools found it. The endpoint had the bucket's name at its end.

**Cause.** Nothing listed the bucket before a backend's second step.

**Fix.** The trial that `create`, `check` and a starting backend run lists what it has written.

**Tests.** See `a_bucket_that_lists_nothing_is_refused`.
