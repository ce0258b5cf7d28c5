# An unnumbered revocation undid a stricter one

**Found by** the independent test of dispatch.

**How it showed.** After an outage, a timed revocation replaced a total one, and the driver got receipts.

**Cause.** The ledger judged it before the total one had been committed, and gave it a higher sequence.

**Fix.** The backend first commits the driver's entry that the ledger may lack.

**Test.** The fault case `unnumbered-revocation-undoes-a-stricter-one`.

**Cost.** One more commit for such a request.
