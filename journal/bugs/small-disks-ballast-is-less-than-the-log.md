# On a very small disk, `delete` can fail for want of room

**Found by** the independent test of the fixes to the ballast.

**How it showed.** A folder with its own ledger had a disk of 24 MiB. Small items filled it, all were erased, and that was done again. In each of three runs, the second or third `delete` failed with "database or disk is full".
In the two that went on, it came to fail at every repeat, also with the backend stopped. It was so before those fixes too. On disks of 128 and 520 MiB, every deletion of three such rounds worked.

**Cause, by the files' sizes.** The ballast is a 32nd of the disk, and half of it is left for a deletion. SQLite's log has up to 4 MiB, and cannot be reused until the ledger's file has grown by the pages that it adds. Here they needed more than that half.

**Fix.** A ballast of at least 8 MiB would be a third of such a disk. So no ledger is made on a disk under 128 MiB, and `homing check` fails for one that is there. That one still opens, since its data must stay within reach.

**Test.** The case `own-ledger-is-refused-on-a-tiny-disk`.
