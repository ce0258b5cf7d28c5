# A split from a lagging copy went unseen

**Found by** the independent test of the operator's tools.

**How it showed.** A delivery got a second receipt.

**Cause.** A backend counted its commits in a new part from nothing.

**Fix.** A new part inherits its source's count, so it is found to be restored. The split itself still accepts such a copy, and then loses what a restore does. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `split-from-a-lagging-copy-goes-unseen`.
