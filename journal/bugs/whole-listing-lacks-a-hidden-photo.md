# A whole listing lacks a photo that MinIO hides

**Found by** a reading of the limits that the manual stated.

On MinIO, `homing photos list` lacks the twinless photos that release 0.2 stored for a driver whose name ends in `__XLDIR__`, until that driver is listed by name. [Moving a ledger](../moving-a-ledger.md) and [reconciling copies](../reconciling-copies.md) say what cannot be fixed.

**Open.** The case `whole-listing-lacks-a-hidden-photo` shows it, as an expected failure.
