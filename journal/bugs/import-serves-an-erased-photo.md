# A photo that was erased during a move was served again

**Found by** the independent test of the operator's tools.

**How it showed.** `read` gave it after the second import.

**Cause.** An erasure was carried only to a store that had never seen the photo.

**Fix.** `import` first erases what its source has erased. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `import-serves-an-erased-photo`.
