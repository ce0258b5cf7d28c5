# The example follower missed a new part

**Found by** the independent test of the operator's tools.

**How it showed.** It printed only the first part's events, and crashed at its next start.

**Cause.** It read the number of parts once.

**Fix.** It takes that from every answer. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `example-follower-misses-a-new-part`.
