# `recover` gave no events from a plain copy

**Found by** the independent test of the operator's tools.

**How it showed.** A photo had no event, and its announced key was cleared.

**Cause.** A link was matched to its write by time.

**Fix.** It is matched by content, and whatever is recorded is announced. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** The case `recover-from-a-plain-copy-gives-no-events`.
