# A whole listing lacks a photo that MinIO hides

**Found by** a reading of the limits that the manual stated.

On MinIO, `homing photos list` lacks the twinless photos that release 0.2 stored for a driver whose name ends in `__XLDIR__`, until that driver is listed by name. It is what remains of [an earlier bug](minio-hides-xldir-names.md).

**Why no command can find it.** Take a bucket with that photo, and one without. MinIO answers each listing of the two alike, unless its prefix has the driver's whole name, as that earlier bug found for objects and versions, with and without a delimiter.
Release 0.2 kept no list of drivers, and names are too many to try. So if nothing else in the bucket or the ledger has the name, only the operator can supply it. A command that names the driver records the photo for good, as does an upload of that delivery.

**An independent reading.** The argument holds only for a driver who has left no other trace, and is narrowed above. After that driver had stored another photo, the ledger had the name, and a whole listing still lacked the old one. That part could be fixed, and is not.

**A limit.** The fault model states it. The case `hidden-photo-is-listed-once-its-driver-is-named` tests what is promised.
