# A restore into a new folder gave receipts before its photos came, if it got the old inode number

Status: fixed

The independent test of the operator's tools found it. A fresh ext4 gave `v1/photos` its old number, so the copied label fitted. The backup's acceptance then seemed to be new, and excused every step.

**Cause.** Only buckets had an [origin](restore-under-way-gives-receipts.md).

**Fix.** A folder's origin is the time of birth of `v1/photos`, which no copy keeps. The label's time of change was set aside, since `chown` or a backup by hard links alters it.
A file system that keeps no time of birth has only the inode, so a copy with the same number there is like one that keeps a bucket's write times.

It costs nothing that can be measured.

Test: `a_copy_whose_label_fits_is_not_used_or_written_to_until_it_is_accepted`.
