# A second import never brought the headers

**Found by** the independent test of the operator's tools.

**How it showed.** After a first try from a read-only mount, the photos had none.

**Cause.** Rows were made without the source's ledger, and then compared by digest alone.

**Fix.** Another fleet's unreadable ledger lets an import only mend, and unknown headers are filled in. [A ledger moves whole](../moving-a-ledger.md) has the cost, and the options that were set aside.

**Test.** The case `second-import-never-brings-the-headers`.
