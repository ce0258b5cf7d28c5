# A driver whose lift met an absent part of the ledger is admitted, and gets no receipts

**Found by** the independent test of the connectors.

**How it showed.** The driver's part of a split ledger was down for 3 s as the lift came, and the answer was `unknown`. The driver then connected and pinged, but an upload waited with no error, in 4 runs of 4. A retry of the lift mended it.

**Cause.** The lift was committed in the first part, and its copy failed. A renewal then marked it as saved, so nothing copied it again.

**Fix.** An entry [stays unsaved until both parts have it](lift-never-reaches-an-absent-part.md).

**Cost.** None of its own.

**Test.** The case of this name.
