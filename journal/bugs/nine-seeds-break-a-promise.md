# Nine of 700,000 random scenarios break a promise

Status: open

A sweep of bb32f25 found them, and [the results](../../docs/results.md#random-scenarios-and-the-audit) list the seeds. Four have a late close, two a late move, two a session out of IDs, and one a dropped ID.

**Cause.** None is traced. Plain seed 980004816 passes at f85fd5b, so it may be a regression.

**Fix.** None has been tried.

**No case shows it.**
