# `create` took back an abandoned ledger

**Found by** the independent test of the operator's tools.

**How it showed.** A delivery got a second receipt.

**Cause.** A ledger that was behind its store looked like one whose store was a copy.

**Fix.** The label shows which is behind, and `create` refuses such a ledger. A label of the last release shows nothing until the store is labelled again. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `create-takes-back-an-abandoned-ledger`.
