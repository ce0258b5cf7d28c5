# No backend saved pieces while any part of the ledger was away

**Found by** a reading of the code. Slow uploads of drivers whose own part was sound would have begun again after a crash.

**Cause.** A piece was spared whenever the store reported trouble, and it reports each part's.

**Fix.** Only the store's own trouble counts, or that of the driver's part.

**Test.** The case of this name.
