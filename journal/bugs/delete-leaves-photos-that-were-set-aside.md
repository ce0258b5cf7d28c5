# `delete` left photos that were set aside

**Found by** the independent test of the operator's tools.

**How it showed.** An erased driver's photo stayed in `v1/conflicts/`.

**Cause.** It deleted only what the row named.

**Fix.** It empties every place that holds an item's bytes. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** The case `delete-leaves-photos-that-were-set-aside`.
