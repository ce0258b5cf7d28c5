# A half-done lift outlasted its backend

**Found by** a variation of the independent tests' cases `half-done-lift-refuses-photos-for-good` and `half-lifted-driver-gets-no-receipts`.

**How it showed.** The driver was admitted and got no receipt.

**Cause.** [Copying a lift later](lift-never-reaches-an-absent-part.md) mends those two cases, but rests on one backend's memory. It also misses a part that is restored to before the lift.

**Fix.** When a split ledger refuses an admitted driver's photo as revoked, the backend copies the first part's entry to that driver's part.

**Test.** The fault case `half-done-lift-outlasts-its-backend`.

**Cost.** Two commits for each such refusal.
