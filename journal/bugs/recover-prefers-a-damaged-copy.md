# `recover` preferred a damaged copy

**Found by** the independent test of the operator's tools.

**How it showed.** `read` gave 8,192 of 20,000 bytes.

**Cause.** A mend left the damaged bytes, and the oldest write won.

**Fix.** A mend deletes them, and age no longer chooses between writes. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** The case `recover-prefers-a-damaged-copy`.
