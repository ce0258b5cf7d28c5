# `delete --name` dropped other items' events

**Found by** the independent test of the operator's tools.

**How it showed.** A whole photo was never announced.

**Cause.** Events were trimmed whenever the selection had an age and no driver.

**Fix.** They are trimmed only if it has nothing but an age. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** The case `delete-by-name-drops-other-items-events`.
