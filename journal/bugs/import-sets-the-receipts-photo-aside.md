# A move kept a forgotten photo in place of its replacement

**Found by** the independent test of the operator's tools.

**How it showed.** The right photo was set aside, and its repeat was refused.

**Cause.** `import` gave fresh keys, so it could not tell its own rows.

**Fix.** Keys are kept, and a row whose key the source has barred gives way. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `import-sets-the-receipts-photo-aside`.
