# A lift that meets a restart of the ledger's second part stays half done

**Found by** the independent test of the operator's tools. The test of the connectors [found it too](half-lifted-driver-gets-no-receipts.md).

**How it showed.** A revoked driver's part was stopped, the lift got `unknown`, and the part was started again. Her pings passed, and her photo had no outcome after 20 s, in 3 runs of 3.

**Cause.** The copy to her part was never tried again, since a renewal marked the entry as saved.

**Fix.** An entry [stays unsaved until both parts have it](lift-never-reaches-an-absent-part.md). [Another rule](half-done-lift-outlasts-its-backend.md) covers a backend that dies first, and a part that is restored to before the lift.

**Cost.** None of its own.

**Test.** The case of this name.
