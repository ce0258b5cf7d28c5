# With a slow ledger, no update is answered `kept`

The independent check of clients' records found it. Each answer of the ledger took 700 ms. The update was committed, and every try was `unknown`.

**Cause.** The roll call after the commit had 1 s, and needs a renewal that began after it did.

**Fix.** Such a call waits 3 s more, while it lacks the roll.

**Cost.** If the ledger fails just after a commit, `unknown` comes 3 s later.

**Test.** `faults/run slow-ledger-never-answers-kept`.
