# A whole listing lacks a photo that MinIO hides

**Found by** a reading of the limits that the manual stated.

On MinIO, `homing photos list` lacks the twinless photos that release 0.2 stored for a driver whose name ends in `__XLDIR__`, until that driver is listed by name. It is what remains of [an earlier bug](minio-hides-xldir-names.md).

**Open.** The case `whole-listing-lacks-a-hidden-photo` shows it, as an expected failure.
