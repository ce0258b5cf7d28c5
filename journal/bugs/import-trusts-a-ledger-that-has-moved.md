# `import` trusted a ledger that had moved

**Found by** the independent test of the operator's tools.

**How it showed.** An erased small item came back.

**Cause.** The SQLite file stayed in the folder, and was believed because it existed.

**Fix.** A move deletes it, and `import` believes only the ledger that the label names. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `import-trusts-a-ledger-that-has-moved`.
