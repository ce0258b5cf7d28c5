# A write error in `$TMPDIR` gave a receipt for a photo with 2 MB of zeros

Status: fixed

The independent test of the store found it. Linux reports a failed write-back only to `fsync`, which a spool never called, and then reads the lost
pages as zeros. Every checksum was taken after that read.

A spool keeps the length and CRC-32 of what it was given, and its read fails unless they match. The photo is refused, and its phone sends it again. An
`fsync` would also have found this fault, but would make each spooled photo wait for the disk, and would miss a disk that returns wrong bytes.

It costs two passes of CRC-32 over a spooled photo.

Test: `a_spool_gives_back_what_was_written_or_nothing`.
