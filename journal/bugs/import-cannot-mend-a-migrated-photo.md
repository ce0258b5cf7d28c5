# `import` could not mend a photo of an earlier release

**Found by** the independent test of the operator's tools.

**How it showed.** It set the true photo aside.

**Cause.** An unknown digest counted as a different one.

**Fix.** A backup's photo of the same key and size mends it. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** The case `import-cannot-mend-a-migrated-photo`.
