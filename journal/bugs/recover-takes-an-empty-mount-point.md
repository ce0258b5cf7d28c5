# `recover` took an empty mount point for the store

**Found by** the independent test of the operator's tools.

**How it showed.** A delivery got a second receipt.

**Cause.** It refused only a folder that did not exist.

**Fix.** It wants a directory `v2`, which an operator makes if all is lost. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** The case `recover-takes-an-empty-mount-point`.
