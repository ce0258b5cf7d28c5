# `verify` passed a truncated photo of an earlier release

**Found by** the independent test of the operator's tools.

**How it showed.** The true photo was refused from then on.

**Cause.** A digest was learned from whatever was read.

**Fix.** None is learned from bytes of another size. [Reconciling copies](../reconciling-copies.md) has the cost, and the options that were set aside.

**Test.** The case `verify-passes-a-truncated-migrated-photo`.
